# After a remount, a kernel file handle opened another file

Found by a model that tested the mount.

**Symptom.** `open_by_handle_at`, and so an NFS export of the mount, read, wrote and removed the wrong files after a restart of the mount.

**Cause.** A handle consists of the node id and the generation. Node ids restart in each process, and the generation was always 0.

**Fix.** Each process reports a random 32-bit generation, so an earlier handle fails with ESTALE.

**Tests.** `MountOutdatedStateTest.FileHandleOfAnotherMountProcessIsStale`.
