# Removals were lost with their directory

Found by a model that followed other models' leads; the manual listed it as a limit.

**Symptom.** After `trash enable /group/b` and `rm -rf /group`, nothing could be listed or restored. The same followed an `rmdir` after `trash disable`, and the expiry or eviction of a directory before its entries.

**Cause.** An entry is reachable only through its directory, and the two ended independently.

**Fix.** A directory's removal lasts as long as any entry in it can. An entry outlasts its directory's policy only if that policy was shortened, the directory was restored elsewhere, or the entry is a
directory with a longer period. Each of these rare steps records the expiry as a `Retention` in the existing directory, a field that release 0.2 already reads.
A directory that only this bound keeps is hidden while it holds no entry. Reading the entries at `rmdir` would be exact, but takes unbounded time in one turn.

That bound alone kept empty directories too long, which `ExpiresOnIdleShardsAfterRestart` showed. A directory that is past its own period, or due for eviction, waits only until a probe of all its segments finds no entry. Evicting an entry repeats its directory's probe, so a deep tree goes within one pass.
A local check alone would either lose remote entries or never evict renamed and divided directories.

**Cost.** Such an `rmdir` writes the parent's inode, which revokes its grants. Each evicted directory needs a probe per segment. One with over 64 KiB of other inode records in a segment only expires.
A server of release 0.2 recorded no expiry. The bound is a wall time, so an `rmdir` under a wrong clock can still shorten it.

**Tests.** `trash_reachability_test.cc`; `TrashEvictionTest.KeepsDirectoriesThatHoldRemovalsOfAnotherUser`, and `EvictsDeepAndRenamedDirectories` for the memory bound.
