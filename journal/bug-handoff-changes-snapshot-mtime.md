# A handoff changed the mtime of a directory in a snapshot

Found by `canopy_simulator --features`, which compares two queries of one snapshot.

**Symptom.** A clock had run ahead, and a `stat` had [corrected a directory's mtime](bug-corrected-clock-keeps-directory-mtime.md) before a snapshot. After a move, the snapshot showed the uncorrected time.

**Cause.** A handoff carries the time of every enclosing directory, so a shard that has only a subtree holds a copy of that part. No `stat` reads or corrects the copy.
It became visible when its shard imported entries of the directory, or when a shard with entries imported the subtree. The next `stat` corrects the live directory again, but nothing corrects a snapshot.

**Fix.** While there are snapshots, an importer ignores the time of a directory of which the range has no name hash, and erases its own copy when it gets its first name hash.
Such a copy is never the only one, because each range with a name hash carries the part.

| Alternative | Why not |
| --- | --- |
| A snapshot ignores corrections | Its mtime would differ from the one that the directory had at the cut. |
| The same rule without snapshots | It would only save a correction, and would change the handoffs of every cluster. |

**First attempt.** It erased the copy only if the handoff had a part of that directory. An exporter whose entries have never changed sends none.

**Tests.** `CorrectedClockSnapshotTest`.
