# A failed write-back can outlive the last close

Found by a model that tested the mount. Without passthrough, a program closed a file after a failed `msync` and reopened it at once. `fsync` and `close`
returned the old ENOSPC in 9 and 16 of 150 rounds. This is a regression of bug-failed-mapping-writeback-forgotten.md.

**Cause.** By the code, `RELEASE` is asynchronous, so the new open can join the old `OpenFile` with its error.

**Open.** Clearing the error when the release begins would only narrow the race, because `OPEN` can overtake `RELEASE`.

**Test.** None: no test controls that order.
