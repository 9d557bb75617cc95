# A listing had a wrong inode number for ".."

Found by a model that tested the clients. It was 1 below the root of a `--subtree` mount, and that of the former parent after a rename.

**Cause.** The mount returned its own key for the parent at the last lookup.

**Fix.** A mount's listing has the flag `kWithContents`, for which the server adds the parent's inode number from the directory's own record. A separate request for the parent
[blocked listings](bug-statfs-and-listing-need-ancestor-shard.md). A server of release 0.2 ignores the flag. For its pages, and for cached ones of a sealed tree, the mount returns the `st_ino` of the dentry's parent.

**Test.** `MountTest.ParentEntryHasTheInodeNumberOfTheParent`.
