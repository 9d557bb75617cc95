# A listing had a wrong inode number for ".."

Found by a model that tested the clients. It was 1 below the root of a `--subtree` mount, and that of the former parent after a rename.

**Cause.** The mount returned its own key for the parent at the last lookup.

**Fix.** It returns the `st_ino` of the dentry's parent.

**Open.** After another mount's rename, the entry is outdated until a lookup of the new path. Asking the cluster [blocked listings](bug-statfs-and-listing-need-ancestor-shard.md).

**Test.** `MountTest.ParentEntryHasTheInodeNumberOfTheParent`.
