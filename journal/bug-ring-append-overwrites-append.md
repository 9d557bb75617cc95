# `RWF_APPEND` from io_uring overwrote another mount's append

Found by an independent check of the mount.

**Cause.** [A request omits that flag](bug-untraceable-append-flag-overwrites.md), and a thread of io_uring shows no arguments in `/proc`.

**Fix.** The mount reads the submission queues of the caller's process, where an entry stays until it is reused. A request is an append if an entry with `RWF_APPEND` has its bytes, and no write at its offset has them.
If the queues also hold writes at offsets for that file, the request must be at the kernel's cached size, so that a wrong decision cannot move an overwrite.

**Cost.** Each write from io_uring reads the caller's `/proc/PID/maps` and queues. Each write of an untraceable caller reads the name of its thread.

**What remains.** The mount does not find an entry that has been reused while its write is pending, or a queue of `IORING_SETUP_NO_MMAP`. If writes at offsets are mixed with the appends, it also misses an append
to a registered file, or one during which a `stat` changes the cached size. These behave as for an untraceable caller.

**Tests.** `MountIoUringTest`.
