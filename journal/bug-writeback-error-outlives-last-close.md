# A failed write-back outlived the last close

Found by a model that tested the mount. Without passthrough, a program closed a file after a failed `msync` and reopened it at once. `fsync` and `close`
returned the old ENOSPC in 9 and 16 of 150 rounds. This was a regression of [another fix](bug-failed-mapping-writeback-forgotten.md).

**Cause.** `RELEASE` is asynchronous, so the new open could join the old `OpenFile` with its error.

**Fix.** The mount counts a release when it reads the request. An open that finds a reported error waits until the earlier requests have been read, and clears the error if no description remains.
Each read of a request takes two more uncontended locks.

**Test.** `MountWritebackTest.ReportedErrorEndsWithTheLastClose`.
