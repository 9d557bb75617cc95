# A write just after the library's `utime` kept the mtime

Found by a model that tested the mount: 31 of 100 stores to a passthrough mapping left the mtime as the library had set it.

**Cause.** The settlement compares the exact time of that call with the object's mtime, which lags by up to one tick of the kernel's clock.

**Fix.** If the file has a writer, the library returns 10 ms after the reply. A tolerance in the comparison would instead let an earlier store undo the call.

**Cost.** Those 10 ms.

**Test.** `LibraryMtimeTest.WriteRightAfterUtimeChangesMtime`.
