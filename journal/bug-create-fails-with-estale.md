# open(O_CREAT) failed with ESTALE

Found by a model that tested the mount. When members of a group created and removed one lock file on three mounts, about 1% of the opens failed.

**Cause.** If a create found another user's file, the mount left the permission check to the kernel by answering ESTALE. The kernel retries only once.

**Fix.** The mount checks the file against the caller's credentials. ESTALE remains for an inode that is not a regular file.
A `chmod` or `listxattr` whose target is replaced twice during the call can still fail with ESTALE.

**Test.** `MountAuthorizationTest.CreateOpensTheFileThatAnotherMemberOfTheGroupHasCreated`.
