# `fsck --settle` left `st_blocks` 0 for a file with contents

Found by a model that tested the operator's tools.

**Symptom.** A file had its size from the library's `truncate`, and was locked before a backup and written in place after it. After the restore and `fsck --settle`, `tar -S` archived zeros.

**Cause.** If the inode had a `FileState`, the check compared only the sizes.

**Fix.** A written, non-empty object of an inode without blocks is a `mismatched_object` too, and is settled.

**Test.** `ObjectCheckTest.SettlesBlocksOfTruncatedFileThatWasWrittenInPlaceAfterTheBackup`.
