# At an outdated size, `RWF_APPEND` fills a hole and `RWF_NOAPPEND` appends (open)

What remains of [an earlier bug](bug-untraceable-append-flag-overwrites.md). It needs io_uring, AIO or a caller that the mount may not trace.

**Symptom.** An `RWF_APPEND` write fills a hole that another mount has just made at the kernel's cached size, where that mount can overwrite it. An `RWF_NOAPPEND` write at an outdated size is appended.

**Cause.** A request has neither flag (`fuse_write_flags`), so it equals that of a `pwrite` or of an ordinary append.
A second check of `fuse_direct_write_iter` confirmed that `generic_write_checks` has replaced the offset before the request is built.

**Why it stays.** Refusing the first [would fail most shared checkpoints](mount-content-limits.md#fixed) from io_uring and AIO, and refusing the second every append to a shared log.

**Test.** `MountCachedSizeTest.UntraceableFlagAtOutdatedSizeDecidesTheOffset` is expected to fail.
