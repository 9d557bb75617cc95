# `access(W_OK)` succeeds in a sealed tree (open)

Found by a model that compared the manual with its promises.

**Symptom.** `access(W_OK)` succeeds for a sealed file that the mount has cached, although an `open` for writing fails with EROFS. So does it in a snapshot, on a mount with `--cache-seconds`.
A script that selects its output directory with `[ -w . ]` then fails.

**Cause.** The kernel answers from the cached mode, without a request. It returns EROFS only for a read-only mount or superblock (`do_faccessat`, `sb_permission`).

**Why it has no fix.** The mount could refuse the call only if the kernel cached no attributes, which is the purpose of a seal. Reporting a mode without write bits would make `stat` wrong, and not stop root.

A second check of `fuse_permission` confirmed that: while the attributes are valid, it sends a getattr only after `generic_permission` has refused. No reply sets the immutable flag.
The mount withholds the timeout where that [protects a file](bug-watch-and-connect-are-not-checked.md). Here it would cost a request for each component of each path, to turn a late EROFS into an early one, so it was not built.

**Test.** `MountSealTest.AccessDeniesWriting` is expected to fail.
