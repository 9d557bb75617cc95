# `fsck` of a copy silently read the live added directories

Found by a model that followed other testers' leads. A backup had copied only the first data directory, with half of the objects. `fsck --data-directory COPY` printed only `clean`.

**Cause.** The copy has the symlinks to the live added directories.

**Fix.** With several directories, `fsck` prints each path that it has read, and the manual says how to check a whole copy.

It cannot refuse the copy. A copy of the first directory beside the live others is also the state after the documented move of that directory. A recorded path or inode number would refuse that move, and hosts that mount the first directory at different paths.

**Test.** `MountDataDirectoriesTest.CheckOfACopyNamesTheDirectoriesThatItReads`.
