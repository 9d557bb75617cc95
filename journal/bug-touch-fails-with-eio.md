# An open with `O_NONBLOCK` failed with EIO

Found by a model that tested the system through its mounts.

**Symptom.** With passthrough, 14 of 53,000 opens with the flags of `touch` failed while another mount opened and closed the file.

**Cause.** That mount briefly takes a read lease on the object to detect mappings. The kernel opens the backing file with the flags of the caller, and so did not wait for it.

**Fix.** The mount opens the object for writing before it answers any writable open, which waits for a lease and excludes the next. That can cost one more `open`.

**Test.** `MountOpenFileTest.NonblockingOpenWaitsForLeaseOnObject`.
