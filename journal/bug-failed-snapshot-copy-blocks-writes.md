# A copy for a snapshot that did not fit failed all later writes

**Symptom.** The first overwrite after a snapshot failed with ENOSPC. So did every later write of that file, also an append, and also after the snapshot's deletion.

**Cause.** The grant had issued a generation. Issuing one removes the expired holders from the inode, so a pending generation counts as a need for fencing until it exists.

**Fix.** The grant tells whether only a snapshot needs the generation. If its copy then fails, the holder cancels it. No other mount can be creating it, and the holder has not linked it, so the number can be issued again.
Such a takeover marks the object after the copy instead of before it. No other holder can miss that mark, and an object that kept it would cost one request per write.

Checking the free space before the grant would have missed a quota of the storage, and other writers.

**Limit.** If the mount crashes during that copy, the generation stays pending, as after any crash of a writer.

**Test.** `MountSnapshotTest.CopyThatDoesNotFitFailsOnlyOverwrites`.
