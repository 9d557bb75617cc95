# An append to NFS fell back to an unsafe write

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that read the manual and the code. The loss itself was measured in [the design](mount-contents.md#races-that-the-model-test-found).

**Symptom.** If `fs.aio-max-nr` or a seccomp filter refused an AIO context, a killed mount's append could overwrite the next one.

**Cause.** The append silently used `pwrite`, whose requests outlive the lock, and its thread never tried again. Likewise, after eight failed attempts to
confirm the object's size, it wrote at the unconfirmed one.

**Fix.** Both cases fail with EIO before anything is written, and the mount logs the cause. Each append without a context asks for one again.

**Cost.** Appends to NFS need AIO. One can fail while other processes keep extending the file with writes at offsets.

**Tests.** `NfsAppendTest.FailsWithoutAioContext` and `FailsIfSizeCannotBeConfirmed`.
They require the error. A test that expects the append to succeed needs an NFS mount.
