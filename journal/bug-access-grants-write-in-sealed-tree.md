# `access(W_OK)` succeeds in a sealed tree (open)

Found by a model that compared the manual with its promises.

**Symptom.** `access(W_OK)` succeeds for a sealed file that the mount has cached, although an `open` for writing fails with EROFS.

**Cause.** The kernel answers from the cached mode, without a request. It returns EROFS only for a read-only mount or superblock (`do_faccessat`, `sb_permission`).

**Why it has no fix.** The mount could refuse the call only if the kernel cached no attributes, which is the purpose of a seal. Reporting a mode without write bits would make `stat` wrong, and not stop root.

**Test.** `MountSealTest.AccessDeniesWriting` is expected to fail.
