# A purge kept the contents of a file whose other removal had expired

Found by a model that tested the operator's tools.

**Symptom.** One hard link was removed on day 0 and the other on day 5. A purge on day 8 emptied the trash, but the object stayed.

**Cause.** An entry expires on its own shard, without a change of the inode's `entry_count`. So the purge of the last entry did not bring that to 0.

**Fix.** The `Retention` lists the removals of the other entries. When its latest one is purged or restored, it falls back to the latest of those, and the sweep erases it if that has expired by the
trash's clock. The list is a new field, which costs one byte if it is empty. It is dropped beyond 16 removals of one inode, and by a server of release 0.2. Then, and after the eviction of an
entry, the contents still stay until a removal would have expired.

**Test.** `TrashClockTest`: `PurgeErasesInodeWhoseOtherRemovalHasExpired` and `PurgeOfLaterRemovalsKeepsTheInodeForTheEarlierOne`.
