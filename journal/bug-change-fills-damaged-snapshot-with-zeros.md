# A change of a damaged file made its snapshots return zeros

Found by a model that tested the operator's tools.

**Symptom.** A file whose object was missing, as after a restore, gave EIO in a snapshot. After an overwrite with `O_TRUNC` it read there as zeros of its former size.
The new test found two more forms, for an object that is too short: a write or truncation beyond the snapshot's size filled the gap with zeros, and `SEEK_DATA` reported a hole.

**Cause.** The mount created a lost object at the inode's size before it took the new generation. It also assumed that a change at or beyond the frozen size leaves the frozen bytes alone, which needs an object of that size.

**Fix.**

- A truncation to 0 takes the new generation before it opens an object, so a frozen generation is never recreated. Without a snapshot, a lost object starts empty.
- Before its first change beyond a frozen size, a writer reads the object's size, and counts the change from there. That costs one `stat` per open file and snapshot.
- A seek fails with EIO in an object that is shorter than the snapshot's file, as a read does.

**Test.** `MountSnapshotTest.ChangeOfDamagedFileLeavesItsSnapshotUnreadable`.
