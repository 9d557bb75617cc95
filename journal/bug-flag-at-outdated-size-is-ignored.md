# At an outdated size, `RWF_APPEND` filled a hole, and `RWF_NOAPPEND` appends (open)

What remains of [an earlier bug](bug-untraceable-append-flag-overwrites.md). It needs io_uring, AIO or a caller that the mount may not trace.

**Symptom.** An `RWF_APPEND` write filled a hole that another mount had just made at the kernel's cached size, where that mount could overwrite it. An `RWF_NOAPPEND` write at an outdated size is appended.

**Cause.** A request has neither flag (`fuse_write_flags`), so it equals that of a `pwrite` or of an ordinary append. Refusing each that fills a hole [would fail most shared checkpoints](mount-content-limits.md#fixed) from io_uring and AIO.
A second check of `fuse_direct_write_iter` confirmed that `generic_write_checks` has replaced the offset before the request is built.

**Fix of the first.** If the mount learned of the hole before the call that made it returned, a write at the former size is concurrent with that call, and its offset is right with either meaning. Only then is a hole exempt; otherwise the write fails with ESTALE.

- A mount distrusts the offsets below the size that the file had when it registered again, and all while it is not registered for announcements.
- A call that may leave a hole waits up to 5 s for the acknowledgements. After that it sets the other writers' zero bound to its maximum, which needs no new field, and they distrust all offsets until their close.

Recording each timeout of 100 ms would fail checkpoints on any busy host. Waiting until the recipient's session ends would let its hung storage block other hosts.

**Cost.** A paused or crashed mount that has the file open for writing delays another mount's first such call by 5 s and a commit.

**Why the second stays.** Refusing it would refuse every untraceable append to a shared log, whose request is the same and whose size is never announced.

**Tests.** In `MountCachedSizeTest`, `UntraceableAppendFlagDoesNotFillAnUnannouncedHole` and `UntraceableAppendFlagDoesNotFillAHoleWhoseAnnouncementIsLate`. `UntraceableFlagAtOutdatedSizeDecidesTheOffset` is expected to fail.
