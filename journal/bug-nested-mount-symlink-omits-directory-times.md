# `stat` through a symlink in a nested mount returned an old mtime

**Symptom.** Another file system is mounted below a directory, and has a symlink to `..`. The mtime of a `stat` through that symlink lacked the changes of the directory's entries.

**Cause.** The [prefetch](mount-lookups.md) cannot see a symlink of another file system, so it predicted another target. It answered the directory's getattr as a permission check, without
its times (`PathPrefetch::needs_times`), as in [an earlier bug](bug-stat-omits-directory-times.md).

**Fix.** After the lookup of a directory in which the path continues, the kernel's next getattr is that directory's, or that of a predicted descendant. Any other shows that the walk has crossed a mount point, and every directory then gets its times for the rest of the call.
A walk without a mount point costs no further request.

**Test.** `MountRemoteRenameTest.SymlinkInNestedMountLeadsToCurrentTimes`, with five targets and two paths.
