# A stalled import deleted files from the tree that its repetition had finished

Found by a model that tested the clients.

**Symptom.** An import was stopped, repeated to its end, and then continued. It removed 100 of 100 files, each with a synced append by a user.

**Cause.** Nothing excluded a second run. The first found that its objects existed, took that for a failed copy, and unlinked the names.

**Fix.** A run locks the destination's byte of `import.lock` in the data directory, so a repetition is refused while the first process exists, and accepted as soon as it is killed.
A lock in the cluster would expire during a stall. So does an NFS lock if the host is cut off; for that case the mark holds a run id, which is read before each batch of mutations.
The id alone is not enough, because a process can stall between that read and its batch. One batch can still pass if it stalls there and loses its NFS lock too.

**Cost.** One read per batch of up to about 1,024 entries. Release 0.2 cannot resume an import whose mark has an id.

**Tests.** `ImportTest.RefusesSecondRunOnOneDestination` and `RunThatLostItsLockChangesNothing`.
