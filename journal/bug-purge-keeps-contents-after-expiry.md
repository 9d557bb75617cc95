# A purge keeps the contents of a file whose other removal has expired

**Fixed in 0.4** by [the trash on link records](trash-links.md). An expiry removes its link from the inode, and the test passes. The rest describes release 0.3.

Found by a model that tested the operator's tools.

**Symptom.** One hard link was removed on day 0 and the other on day 5. A purge on day 8 emptied the trash, but the object stayed until the second removal would have expired.

**Cause.** An entry expires on its own shard, without a change of the inode's `entry_count`. So the purge of the last entry does not bring that to 0.

**Attempt.** The `Retention` got a list of its other removals, and fell back to the latest of those. That fixed up to 16 removals of one inode, and was undone. A model that tested a rolling upgrade
found that release 0.2 refuses an inode with an unknown field that is set: its `fsck` and backups failed, and its server ended after it had become the primary.
By [the protocol's rules](../docs/protocol.md#adding-a-field), such a field takes two releases: one that reads it, and a later one that sets it.

The existing fields cannot decide it. Let the first removal have had a period of 7 days in one history, and 10 in another. The inode, the second entry and its directory are then the same in both, and
nothing in them names the first entry. On day 8 the purge must erase the inode in one, and keep it in the other. Only a scan of the whole trash tells them apart, as a repair does.

**Tests.** `TrashClockTest.PurgeErasesInodeWhoseOtherRemovalHasExpired` is expected to fail. `GoldenBytesTest.PartsOfInodesHaveTheFieldsOfRelease02` and `two_builds_test.sh`,
when run with the previous release, now show such a field.
