# Storage with timestamps in whole seconds hid writes from other mounts

Found by a model that tested the clients, on ext4 with inodes of 128 bytes. An overwrite in the second of the last settlement changed no time on another mount. A write that another mount settled first got an mtime up to a second too early. Lustre also keeps only seconds.

**Cause.** A settlement detects and dates another mount's write by the object's mtime, and assumed a granularity of at most 10 ms.

| Option | Result |
| --- | --- |
| Refusing such storage | Would end the support of Lustre. |
| Treating an object as changed while its mtime is in the second of the last settlement | Changes the mtime without a write, and undoes `cp -p` unless each `utimes` waits for a second. |
| Resetting the object's mtime in each settlement | Readers would need writable storage, and concurrent settlements would read each other's values. |
| The fraction in an xattr | Costs a block per file on that ext4, and Lustre needs a mount option. |
| The fraction in the atime | Chosen |

**Fix.** Storage has whole seconds if the ctime of the cluster's subdirectory has no fraction. There, the writer sets the object's times after each write, as on local storage, and the same call stores the microseconds in the atime. They count from a date in January 2038, so that no natural atime is taken for one, and `relatime` does not replace them. The mounts read with `O_NOATIME`.

A model that tested this fix found that `rsync -a` drops the atime, after which an open for writing replaced the mtimes of 148 of 221 unchanged files. So an object whose mtime is the recorded one without its fraction counts as unchanged.

**Cost.** On such network storage, one more request per write. Lustre was not available for a test.

**Test.** `MountStorageKindsTest.StorageWithWholeSecondsShowsEachOverwrite`, `LibraryMtimeTest.CopyWithoutTheFractionKeepsTheMtimeOfAnUnchangedFile`.
