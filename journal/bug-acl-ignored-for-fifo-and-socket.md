# A default mount ignored the ACLs of FIFOs and sockets

Found by a model that tested suspicions from a reading of the code. After `setfacl -m u:1001:rw` on a socket of mode 0600, every member of the owning group could connect. FIFOs, `access` and `chdir` had the same fault.

**Cause.** With `--acl restrict`, the kernel decides these calls from the mode, whose group bits are the ACL's mask.

**Fix.** `--acl full` is the default. It costs one more request to the mount for each path component that the caller does not own, and `ls -l` looks up each entry twice
([measurements](posix-acls.md#in-the-mount)). A path takes as many requests to the cluster as before. Release 0.4 [deleted `restrict`](mount-options.md).

**Test.** `DefaultMountAuthorizationTest.AclAppliesToCallsThatTheKernelDecidesAlone`.
