# A refused lookup broke another user's getcwd (open)

Found by a model that tested the mount. On Linux 6.12, a `stat` that an ACL or root squash denied made a job's `getcwd` fail, and detached its mounts.

**Cause.** The refusal was the reply to a revalidating lookup, which that kernel takes for an invalid dentry.

**Fix.** With `--acl full` the kernel refuses by itself. Otherwise the mount refuses the preceding getattr of the directory, if the caller's path shows that it is searched. The first attempt needed
the resolved start of the path, which is unknown for a mount point below 9p, so an absolute path is also compared by name.

**Still open.** In a sealed tree, or without the caller's path, the lookup is still refused. Only EINTR and ENOMEM keep the dentry, and both are wrong answers. Answering the lookup
and refusing the next request would let `O_PATH` through.

**Test.** `DefaultMountAuthorizationTest.RefusesASearchBeforeItsLookup`. Linux 7.3 does not show the open part, so that has no test.
