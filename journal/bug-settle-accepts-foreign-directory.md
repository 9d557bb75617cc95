# fsck settled against another cluster's data directory

Found by a model that tested the operator's tools.

**Symptom.** `fsck --settle` gave files the sizes of another cluster's objects, and printed `clean`.

**Cause.** Only the opening of a session compared the directory's id with the cluster's.

**Fix.** fsck takes the id from its snapshot, and refuses another directory before any change. A cluster that has lost its session table has no id to compare.

**Test.** `ObjectCheckTest.RefusesTheDataDirectoryOfAnotherCluster`.
