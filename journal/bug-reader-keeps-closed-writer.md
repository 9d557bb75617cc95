# A reader keeps another mount's closed writer registered

Found by a model that tested the mount. With passthrough, a reader kept a file open on one mount, where `touch` ran. A second mount of that host opened it with
O_RDWR and closed it. `subtree seal` still refused 40 s later; 0.2 did not.

**Cause.** The first mount's descriptor of the object stays writable until its last close, and the second takes that for a mapping.

**Open.** Reopening the object read-only after the last writable release must exclude concurrent opens and writes.

**Test.** `MappingDetectionTest.ReaderThatOutlivesWriterIsNoMapping` is expected to fail.
