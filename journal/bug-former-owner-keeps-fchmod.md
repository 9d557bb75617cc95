# A former owner could still change the mode

Found by a model that tested the mount. A user who kept writing a file gave it mode 4777 after root had taken it over on another mount: 25 of 30 files.

**Cause.** The mount assumed that the kernel had applied the reply to the user's `fstat`, and approved the new owner. The kernel had discarded that reply, and checked the old one.

**Fix.** A node whose permissions have changed is approved only for a caller with the capability that the change needs; otherwise the servers check the caller's ids.
[The same cause](bug-chmod-ignored-while-file-is-written.md) affected opens; that entry has the cost. Root without capabilities could change its former files even without a write.

**Tests.** `MountAuthorizationTest.FormerOwnerCannotChangeAFileThatItWrites`, `DefaultMountAuthorizationTest.RootWithoutCapabilitiesCannotChangeItsFormerFile`.
