# inotify ignored a directory's ACL

Found by a model that tested suspicions from a reading of the code. On a default mount, a user whom the ACL denied could watch a directory, and so learned the names of new files.

**Cause.** With `--acl restrict`, the kernel checks a watch against the mode alone.

**Fix.** [`--acl full` is the default](bug-acl-ignored-for-fifo-and-socket.md).

**Test.** `DefaultMountAuthorizationTest.AclAppliesToCallsThatTheKernelDecidesAlone`.
