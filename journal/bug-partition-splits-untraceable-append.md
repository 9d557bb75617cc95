# A partition splits an untraceable caller's append

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount.

**Symptom.** Another mount's append landed inside a large append from io_uring or an untraceable caller, and both calls succeeded.

**Cause.** The mount does not know the length of such a call, so each part waits for the lease, and the lock on the object ends meanwhile. The next part and the next call send the same request.

**Fix.** A request fails with EINTR if it follows a full one of 1 MiB of the same thread within 10 s of the reply, the lease has lapsed in between, and another mount has appended. The call then returns a short count,
[as for a locked file](bug-outage-splits-append-of-locked-file.md).

**Cost.** If the previous call had ended exactly with that request, the new call fails with EINTR before it has written anything. One more `stat` of the object per MiB.

**Still open.** A `writev` of over 256 small buffers. Its parts look like a stream of appends of 256 bytes or more, so the same rule would fail the appends of ordinary programs after each outage.

**Tests.** `UntraceableAppendTest`; `PartitionDoesNotSplitAppendOfManyBuffers` is expected to fail.
