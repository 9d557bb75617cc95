# Renames fail with EXDEV during `trash enable` (open)

Found by a model that tested the operator's tools.

**Symptom.** While the command ran, the rename of a directory within its parent could fail with EXDEV. No release had that bug.

**Cause.** The parent had the new policy, and the directory not yet. The refusal kept the directory from evading the walk.

**Fix.** Such a rename succeeds, and raises the ctime in the parent's inode. The walk addresses directories by handle, so only a listing of several pages can miss one.
It repeats such a listing if that ctime has changed meanwhile. The rename reads the parent's inode last, so that a server of 0.2 can finish it.

**Cost.** The walk lists with attributes. Continuous changes of the inode of a directory with over 1,024 entries keep it repeating.

**Open.** A move to another parent still fails, as in 0.2, and `mv` then copies. If the new parent is finished, only a repetition of the whole walk would find the directory, and a busy tree would never finish.

**Tests.** `TrashPolicyTest.RenameWithinDirectorySucceedsDuringEnable`, `EnableReachesDirectoryThatIsRenamedToAnEarlierPage`; `RenameToAnotherDirectorySucceedsDuringEnable` is expected to fail.
