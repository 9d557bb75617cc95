# A file that is renamed before its close needs its former shard

Found by a model that tested the attempted fix of [a lost descriptor](bug-renamed-open-file-lost-after-pause.md). No release had this bug.

**Symptom.** A program wrote a file, renamed it to another shard's directory and closed it. When the first shard went down later, a `stat` of the new name timed out.

**Cause.** The rename of a file with a writer made its inode a separate record, which stays in its former slot.

**Fix.** The attempt is reverted, so the inode moves with its name. The bug that it addressed needs a pause of two minutes within seconds of the open, and reports an error.

**Test.** `MountExpiryTest.RenameMovesTheInodeOfAFileWithAWriter`.
