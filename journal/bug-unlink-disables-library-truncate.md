# An open for reading disabled the library's truncation

Found by a model that tested the mount. A mount removed one of two links of a library file that it had open for reading. `canopy fs truncate` then failed with
EOPNOTSUPP; in 0.2 it succeeded. Keeping the file open for over 4 s had the same effect, also in 0.2.

**Cause.** Both register the file, which adds a `file_state` for good. The servers took that as the sign of an object.

**Fix.** They refuse the truncation only if the file has a writer or has been settled. A mount registers as a writer before it creates an object, and looks for one by the same rule. There is no cost.

**Tests.** `MountOpenFileTest.LibraryTruncatesUnwrittenFileAfterUnlinkWhileOpen`, `FileStateTest.LibraryTruncatesFileThatAMountHasOnlyRead`.
