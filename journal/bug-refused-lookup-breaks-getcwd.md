# A refused lookup broke another user's getcwd

Found by a model that tested the mount. On Linux 6.12, a `stat` that an ACL or root squash denied made a job's `getcwd` fail, and detached its mounts.

**Cause.** The refusal was the reply to a revalidating lookup, which that kernel takes for an invalid dentry.

**Fix.** With `--acl full` the kernel refuses by itself. Otherwise the mount refuses the preceding getattr of the directory, if the caller's path shows that it is searched. The first attempt needed
the resolved start of the path, which is unknown for a mount point below 9p, so an absolute path is also compared by name.

A model that ran batch jobs found that 0.4 still refused the lookup with `--cache-seconds`, as it did in a sealed tree and without the caller's path. The kernel now caches no attributes of such a directory,
and the mount [refuses its getattr](bug-watch-and-connect-are-not-checked.md) in those cases too. Another errno for the lookup is no option: only EINTR and ENOMEM keep the dentry, and both are wrong answers.

**Tests.** `DefaultMountAuthorizationTest.RefusesASearchBeforeItsLookup` and `MountRootSquashTest.RefusedSearchSendsNoLookup`.
