# An import that had filled one data directory could not be resumed

Found by a model that tested the operator's commands. Every repetition failed with ENOSPC, although an added directory was empty.

**Cause.** An entry gets its directory long before its contents are copied, and a repetition kept the entry. The import also read the free space only at its start.

**Fix.** A repetition replaces an entry without an object if new files no longer go to its directory, or if it fits only into another one. A running import reads the free space every second.

Removing the entry at the failure would not suffice: thousands of others have the same directory, and a killed import removes nothing.

**Test.** `MountDataDirectoriesTest.ResumedImportLeavesAFullDirectory`.
