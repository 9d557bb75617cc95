# With `--acl restrict`, the kernel ignored an ACL's denial

Found by a model that compared the manual with its promises.

**Symptom.** A user whom an ACL denies all access opens a FIFO of mode 0666, if the mount may not trace that user. A mount that reads the caller's path refuses the call.

**Cause.** Without `FUSE_POSIX_ACL`, the kernel decides from the mode, and sends only a getattr that [equals that of a `stat`](bug-watch-and-connect-are-not-checked.md). In a sealed tree it need not send any.

**Fix.** 0.4 deletes the option. That flag applies to the whole connection, and setting it is `--acl full`, [the default](bug-acl-ignored-for-fifo-and-socket.md). Reporting a narrower mode would make `stat` wrong, and refuse other users.

**Test.** `DefaultMountAuthorizationTest.AclDeniesUntraceableOpenOfFifo`.
