# An open file of a sealed tree was lost after a partition

Found by a model that tested the mount.

**Symptom.** A host had a sealed file open, and was partitioned for 150 s. Meanwhile the tree was unsealed, and the file renamed. The descriptor then failed with EIO, however long it had been open.

**Cause.** A mount does not register sealed files, so their inodes stayed inline, and their handles depended on a forwarding record after a rename. An unseal that outlasts the session cannot make it register them.

**Fix.** When its scan of the open files finds a sealed one for the second time, the mount sends `kRetainHandle`, which makes the inode separate. The first seconds after an open [remain exposed](bug-renamed-open-file-lost-after-pause.md), as in any tree.

Registering the file was rejected: that costs each host two commits per job and library, which a seal exists to avoid.

**Cost.** One commit per file that stays open for seconds, and one read by each mount that had cached its earlier handle.

**Test.** `SealedCacheTest.HandleOfOpenFileOutlastsAMissedUnsealAndRename`.
