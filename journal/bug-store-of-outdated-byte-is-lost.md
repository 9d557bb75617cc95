# Without a recall, a store of the byte that a mapping shows is lost

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by the model that wrote [the comparison of pages](mount-page-writeback.md), of which this is a regression.

**Symptom.** A mapping without passthrough shows `a`. A mapping with passthrough on another mount stores `B` there, with `msync`. The first then stores `a`, and the file keeps `B`.
A write of a mount of 0.2 has the same effect, and so has any write just after this mount was paused for over 10 s. An `open` or lock in between prevents it.

**Cause.** Those changes recall no page; that `msync` goes to the object without a request. The write-back then carries `a` whether the program has stored it or not, and the kernel reports no store (`fuse_page_mkwrite`).

**Why it stays.** Either answer loses a write. Release 0.2 wrote the whole page, and so undid the other mount's bytes even where the program had stored nothing.

**Test.** `MountCachedSizeTest.ProxiedStoreOfCachedByteFollowsPassthroughStore` is expected to fail.
