# A descriptor from a sealed tree reads old bytes after the unseal (open)

Found by a model that compared the manual with its promises.

**Symptom.** Without passthrough, a file is opened in a sealed tree, and read. After the `unseal` and another mount's overwrite, that descriptor still reads the old bytes, until the next `open` or lock.

**Cause.** The reply to the `open` has selected the page cache, which is what makes reads of a sealed tree fast. The kernel serves cached pages without a request.

**Why it has no fix.** An open file cannot change to `FOPEN_DIRECT_IO`. Dropping the pages at the unseal is not enough: the test reads between the unseal and the write, which caches them again.
Such descriptors would have to take part in the recall of pages, as shared mappings do, before the unseal returns. That changes the protocol of both, and was not attempted.

**Test.** `MountSealTest.DescriptorShowsRemoteWriteAfterUnseal` is expected to fail.
