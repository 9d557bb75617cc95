# fsck called a restored file's contents surplus

Found by a model that tested the operator's tools.

**Symptom.** A file was created by the library before a backup, and written by a mount after it. The restored file was empty, and `fsck --settle` listed its object as one that can be deleted.

**Cause.** fsck and the settlement ignored an inode without a `FileState`, which only the first open for writing adds.

**Fix.** fsck matches objects with all regular files, and a settlement with an object adds the `FileState`.

**Test.** `ObjectCheckTest`: `SettlesFileWhoseFirstWriteFollowedTheBackup` and `AttachesEmptyObjectSoThatItIsReclaimed`.
