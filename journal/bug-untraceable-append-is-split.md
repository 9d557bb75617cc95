# An append of many buffers was split if the mount could not read the call

Found by a model that checked the mount.

**Symptom.** With io_uring, or a mount that may not trace the caller, another mount's append landed inside a `writev` of over 256 buffers, or inside a large append that stalled for 100 ms.

**Cause.** A request holds 256 pages, and does not say that another follows. Without `/proc`, the mount kept the object's lock only after a full MiB, and only for 100 ms.

**Fix.** The kernel holds the inode's lock across all parts of an append. `FUSE_NOTIFY_INVAL_ENTRY` takes that lock before it refuses a regular file with ENOTDIR (`fuse_reverse_inval_entry`),
so it returns only once the call has ended. After each such append of at least 256 bytes, the mount keeps the object's lock until then, for at most 10 s. A stream of appends takes that lock over
from call to call, so after holding it for 2 ms the mount leaves it free for 2 ms. The first releases of Linux 6.19 do not take the inode's lock there, and behave as before.

**Cost.** One run each, on a loaded machine: an untraceable stream of 300-byte appends fell from 18,000 to 2,800 calls/s, and one of 64 KiB from 11,600 to 3,800. The slowest append of another mount meanwhile rose from 6 to 76 ms.
A mount that is paused during such an append now delays other mounts' appends to that file until it resumes or is killed, also on local storage and after its session has ended. A timeout would [split the append](bug-paused-mount-splits-append.md).

**What remains.** [A partition between two parts](bug-partition-splits-untraceable-append.md).

**Tests.** `MountCachedSizeTest.UntraceableAppendOfManyBuffersIsAtomic`, `UntraceableAppendsDoNotStarveAnotherMount`, `MountAppendTest.StalledUntraceableAppendIsAtomic`.
