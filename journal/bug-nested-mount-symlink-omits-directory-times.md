# `stat` through a symlink in a nested mount returns an old mtime (open)

**Symptom.** Another file system is mounted below a directory, and has a symlink to `..`. The mtime of a `stat` through that symlink lacks the changes of the directory's entries.

**Cause,** from the source. The [prefetch](mount-lookups.md) cannot see a symlink of another file system, so it predicts another target. It answers the directory's getattr as a permission check, without
its times (`PathPrefetch::needs_times`), as in [an earlier bug](bug-stat-omits-directory-times.md).

**Test.** `MountRemoteRenameTest.SymlinkInNestedMountLeadsToCurrentTimes` is expected to fail.
