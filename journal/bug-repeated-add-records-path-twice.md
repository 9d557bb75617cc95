# A repeated `data-directory add` recorded one path twice

Found by a model that tested the operator's commands. On a host where the added storage was not mounted, `add` took the empty mount point for a new directory. That host then stored half of the new files on its local disk, and they gave EIO once the storage was mounted. `fsck` and `import` failed for good.

**Cause.** The command looked up the record only by the id in the subdirectory, never by the path.

**Fix.** It refuses a path that another index has, also through a symlink and for a move. Two directories can thus exchange their paths only through a third one.

A cluster that has two such records is repaired by moving one subdirectory and adding its new path. That was refused as a copy, because the old path still had some `id`. The check now compares the id.

**Test.** `MountDataDirectoriesTest.RefusesASecondDirectoryAtARecordedPath`.
