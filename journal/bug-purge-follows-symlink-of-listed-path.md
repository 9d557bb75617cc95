# A purge of a listed directory also purged another tree

Found by a model that tested the fix of [the final slash](bug-trash-commands-ignore-symlink.md). Not in a release.

**Symptom.** `trash list` printed a removed directory as `/old/data/`, and a symlink had that name by then. `trash purge /old/data/` also purged all removals below the symlink's target.
If the symlink was a loop, `restore --to` of that path exited with 1.

**Cause.** With a final slash, the scan selected both the removals of the name and those of the target.

**Fix.** `purge` and `restore --to` follow no final symlink. `purge LINK/` is refused unless it selects a removed directory of that name, so it reports no empty success.

**Tests.** `TrashTest.PurgeOfRemovedDirectoryKeepsRemovalsOfSymlinkTarget`, `FinalSlashSelectsTargetOfSymlink` and `RestoreToDestinationIgnoresLoopingSymlink`.
