# A descriptor of a restored directory gives ENOENT (open)

**Symptom.** A mount removes a directory, which is then restored from the trash. On that mount, a descriptor or working directory from before gives ENOENT. The path works.

**Cause.** `vfs_rmdir` sets `S_DEAD` on the kernel's inode. Nothing clears it, and later calls fail without a request.

**No fix exists in a mount.** [NFS and ceph-fuse](mount-session-limits.md#what-remains) give ENOENT in a directory that is made again.

**Test.** `MountRemovedInodeTest.DescriptorOfDirectoryWorksAfterItsRestore` is expected to fail.
