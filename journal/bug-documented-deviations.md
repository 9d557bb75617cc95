# Deviations that the manual describes (open)

Found by a model that compared the manual with its promises. It did not reproduce them or attempt a fix, and none has a test that is expected to fail.

| Symptom | Cause | Page |
| --- | --- | --- |
| An eviction from the trash counts twice | [Entries and inodes are counted separately](bug-eviction-of-inode-is-not-counted.md). | [Undelete](../docs/trash.md#memory-and-space) |
