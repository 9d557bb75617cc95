# `fs find . --delete` on a restored copy removed the original cluster's files

Found by a model that tested the clients.

**Symptom.** On a mount of a restored cluster, with `CANOPY_CONFIG` still naming the original, the command removed the original's files and exited with 0.

**Cause.** The command identified the mount's cluster by the path's inode number and atime, which a restore preserves. It skipped even that for a path with the same spelling on the mount and in the cluster.

**Fix.** A mount reports `cluster-id` in `system.canopy.settings`, and the command compares it with its key's first. A mount of 0.4 reports none, so a path on it is refused until it is mounted again.

The review of the causes advised deleting the comparison of inode numbers. That was wrong: a mount follows a rename of its `--subtree`, whose former path can then name another tree of the same cluster. It stays, and now also guards a deletion through a path with the same spelling.

**Test.** `MountQueryTest.RefusesPathOnMountOfRestoredCopy`.
