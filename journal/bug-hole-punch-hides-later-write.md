# A hole punch hides another mount's concurrent write in a mapping

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount. The lasting effects are fixed; a short one remains.

**Symptom.** Without passthrough, one mount punched a hole into a part of a mapped page while another wrote the same bytes. `pread` then showed that write, but the mapping kept showing zeros,
and a store to another byte of the page wrote them back: 28 of 288 rounds on a loaded machine.

**Cause.** The mount drops the pages before its reply, and the kernel zeroes the partly covered ones after it (`truncate_pagecache_range`). A page that was read in between had the later write as its baseline, so the zeros counted as stores.

**Fix.** The mount notes whether such a page is read with other bytes than zeros. If so, it drops that page once the kernel has released the inode's lock. If the read preceded the reply, zeros there do not count as stores until then.
Without such a read nothing changes, so a punch loses no store of a zero and drops no pinned page. In 1,077 rounds, no write was lost and no mapping stayed outdated.

**Cost.** After such an `fallocate` of a file with a proxied `O_RDWR` descriptor, a thread of the mount waits for the inode's lock.

**What remains.** The call returns before that drop, so the mapping can show the zeros for an instant: 2 of those rounds. The kernel sends no request after it has zeroed the page.
If the page was read after the reply, a store to it in that instant still writes the zeros back. Such a read may also have followed the kernel's zeros, and ignoring zeros then would lose a store of a program that orders its calls.

**Tests.** `MountStalledWriteTest.HolePunchKeepsLaterRemoteWriteInMapping` fails without the fix. `MountRequestOrderTest.MappingShowsRemoteWriteJustAfterHolePunch` is expected to fail.
