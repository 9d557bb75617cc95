# `copy_file_range` copied old bytes, and ended before another mount's append

Found by a model that checked the mount.

**Symptom.** From a descriptor that was open during another mount's write, a loop of `copy_file_range` ended at the old size. Without passthrough, it also stored the bytes that an earlier call had cached.

**Cause.** The mount answered the first COPY_FILE_RANGE with ENOSYS. The kernel then sends no further one, and splices from its cached pages up to its cached size.

**Fix.** The mount drops the source's pages in that range, raises its size, and answers EOPNOTSUPP, which the kernel does not remember (`__fuse_copy_file_range`). The kernel still does the copy, so the write path is unchanged.
The current call is cut at the old size, and the next one continues. A sealed file keeps its pages, and so does one whose pages other mounts recall.

The mount does not copy by itself: after that reply the kernel discards the destination's pages, with any store that a mapping has made meanwhile.

**Cost.** One request and one `fstat` of the object per call, and no use of cached source pages. In one run without passthrough on a loaded machine, 32 MiB took 0.10 s instead of 0.05 s, and 2.3 s instead of 0.6 s in calls of 4 KiB.

**What remains.** A call that starts at the cached size, or whose destination is on another mount, [sends no request](bug-splice-ends-at-cached-size.md).

**Tests.** `MountCachedSizeTest.CopyFileRangeShowsRemoteChanges` fails without the fix. `CopyFileRangeWithinFileIncludesStoreToMapping` checks that it keeps a store.
