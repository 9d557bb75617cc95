# An unlink of an open file disables the library's truncation

Found by a model that tested the mount. A mount removed one of two links of a library file that it had open for reading. `canopy fs truncate` then failed with
EOPNOTSUPP; in 0.2 it succeeded.

**Cause.** By the code, `register_unwritten_file` adds a `file_state`, which stays.

**Open.** That registration keeps a removed file usable. The servers would have to tell its `file_state` from that of a file with an object.

**Test.** `MountOpenFileTest.LibraryTruncatesUnwrittenFileAfterUnlinkWhileOpen` is expected to fail.
