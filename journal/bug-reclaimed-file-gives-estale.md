# `fchmod` of a reclaimed file gave ESTALE

**Symptom.** A removed file was reclaimed while its mount had no session. `fchmod`, `futimens` and the xattr calls on its descriptor failed with ESTALE, and the manual promises EIO.

**Cause.** Their requests name no descriptor, and a call with a path needs ESTALE to repeat its lookup.

**Fix.** They fail with EIO if the mount has only lost descriptors of the inode, as `fstat` does. A setattr that itself discovers the loss does so only if its system call is known to have no path.

**Test.** `MountRemovedInodeTest.FstatOfReclaimedFileFails`.
