# `fs find --delete` left matches and exited with 0 once PATH stopped resolving

Found by a model that tested the clients.

**Symptom.** After a rename of `PATH` while removals were queued, about 1,800 of 3,000 files remained, without an error. A `PATH` through one of its own entries, such as `/job/tmp/empty/../..`, had the same effect.

**Cause.** A removal answered ENOENT both for an entry that another client had removed and for a guard that had lost the top. The client skipped both.

**Fix.** A missing entry gives `kConditionFailed`, so ENOENT means the lost top, which the query reports as a slice does. Resolving `..` first was not chosen: it would change the printed paths, and the error is the documented answer.

**Test.** `TreeQueryTest.RemovalFailsOnceTopStopsResolving`.
