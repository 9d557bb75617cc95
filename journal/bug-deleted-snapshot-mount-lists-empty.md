# A mount of a deleted snapshot listed as an empty directory

Found by a model that tested the features together.

**Symptom.** After `snapshot delete`, a mount with `--subtree /.snapshots/NAME/PATH` listed nothing without an error, so `rsync --delete` emptied the previous backup and exited with 0.

**Cause.** A listing turns ESTALE into ENOENT, which ends it, unless the directory's number is a snapshot's. A mount's root has the root's number, whatever directory it is.

**Fix.** The listing tests the directory's handle.

**Test.** `MountSnapshotTest.ListingOfDeletedSnapshotFailsAtTheMountPoint`.
