# A reader of a file without an object turned off passthrough

Found by a model that tested the mount.

**Symptom.** `flock FILE COMMAND` created a file and kept it open for reading. A mapping of it on that mount then undid another mount's synced write, as mappings do only without passthrough.

**Cause.** All opens of a node must agree on passthrough, which needs the object, and only a writable open created that.

**Fix.** With passthrough, a read-only open creates the object too, if it has created the file or if a mount has opened that for writing before.

**Cost.** `O_RDONLY | O_CREAT` of a new file takes three commits instead of one, and the library cannot set that file's size.

**Still proxied** are a never-written file from the library or `mknod`, and a create at the descriptor limit. Their mappings [no longer undo writes](mount-page-writeback.md). An object would take `set_size` from the library for every file that was ever read.
The kernel does allow a later passthrough open beside a `direct_io` reader, but then fails that reader's `mmap` with ENODEV (`fuse_file_mmap`), or the open
if the reader has a shared mapping (`fuse_inode_uncached_io_start`). Both would break programs on a single mount.

**Tests.** `MountEarlyReaderTest`.
