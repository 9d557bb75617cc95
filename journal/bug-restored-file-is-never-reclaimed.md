# A mount kept a restored file open, so its object was never reclaimed

Found by a model that tested the mount. Release 0.2 did not have it.

**Symptom.** A mount removed a file, `trash restore` followed at once, and that mount looked the file up. After another mount's removal and a purge, the object stayed,
although no process had the file open. With passthrough, a closed `O_RDWR` descriptor of the restored file also prevented a `seal`.

**Cause.** A removed file [counts as open](bug-path-descriptor-loses-contents.md) until the kernel forgets its inode. The restored name gave the inode a new dentry, which the kernel keeps indefinitely.

**Fix.** The retention also ends if the kernel has forgotten the inode and found it again, which proves that no descriptor was left, or if a request that was sent under a later
sequence number than the removal finds the inode linked. The periodic registration is such a request. Ordinary descriptors have their own opens, and are not affected.

**Second fix.** The removal, the restore and the lookup can all fall within one session renewal. So the response to a mount's removal has the attributes of a file that a trash keeps, and a lookup with a later ctime ends the retention too
(`TrashTest.ReclaimsFileThatIsOpenDuringRestoreAndRemovedAgainAtOnce`).

**Tests.** `MountRemovedInodeTest.DentryOfRestoredFileDoesNotKeepContents` and `PathDescriptorKeepsContentsAfterRestoreAndSecondRemoval`.
