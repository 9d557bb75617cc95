# An unsettled file in a snapshot had no blocks and its old mtime

Found by a model that tested the features together.

**Symptom.** After a mount's crash, a new file in the next snapshot had its size but `st_blocks` 0, so `tar --sparse` archived zeros. An overwritten one had its old mtime, so `rsync` skipped it.

**Cause.** For a file with unsettled writers, the snapshot took only the size from the object.

**Fix.** `describe_unsettled_object` derives the blocks, the times and the set-ID bits with the functions that a settlement uses. A live settlement that is not stored reports the object's blocks too.

- Assigning the object's mtime, as the finder suggested, would undo `cp -p` for a file that was open but unchanged.
- Running the whole settlement on a copy of the inode, as the review of the causes suggested, takes the ctime from the current time, so each `stat` would differ. The snapshot's time bounds both times instead.
- The copy of a file that was never written gets the mtime 0, or it would count as changed when it is first read.

**Tests.** `MountSnapshotTest.FileOfCrashedWriterHasTheBlocksAndTimesOfItsObject`, `RandomSnapshotContentsTest.AttributesFollowTheContents`.
