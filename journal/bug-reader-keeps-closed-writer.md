# A reader kept another mount's closed writer registered

Found by a model that tested the mount. With passthrough, a reader kept a file open on one mount, where `touch` ran. A second mount of that host opened it with
O_RDWR and closed it. `subtree seal` still refused 40 s later; 0.2 did not.

**Cause.** The first mount's descriptor of the object stayed writable until its last close, and the second took that for a mapping.

**Fix.** A close that leaves no writable description, running change or open for writing makes the descriptor of a local object read-only. That costs one `open`.

**Test.** `MappingDetectionTest.ReaderThatOutlivesWriterIsNoMapping`.

**Since 0.4.** `ReaderThatOutlivesWriterIsNoMapping` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
