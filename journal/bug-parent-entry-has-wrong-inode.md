# A listing had a wrong inode number for ".."

Found by a model that tested the clients. It was 1 below the root of a `--subtree` mount, and that of the former parent after a rename.

**Cause.** The mount returned its own key for the parent at the last lookup.

**Fix.** It returns the `st_ino` of the dentry's parent. For a directory that was ever renamed it asks the cluster, which costs one request per listing.

**Test.** `MountTest.ParentEntryHasTheInodeNumberOfTheParent`.
