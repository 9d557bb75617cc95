# A stalled reply is cached after an unseal (open)

Suspected [in the design](sealed-trees.md), and reproduced by a model that fixed bugs. A mount is stopped just before it writes a reply from a sealed tree, and stays so until its session has ended. After the `unseal`, its host sees the former name for up to 2 s.

**Cause.** A reply's timeout is relative, and starts when the caller processes it (`fuse_change_entry_timeout`).

**No fix exists in a mount.** A stall can follow any check of the lease, FUSE has no absolute deadline, and the caller's next call can precede any notification. The `unseal` would have to wait for a stopped mount forever.

**Test.** `MountRequestOrderTest.ReplyThatStallsThroughUnsealIsNotCached`, which is expected to fail.
