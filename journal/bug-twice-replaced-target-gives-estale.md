# A chmod fails if its target is replaced twice (open)

Found by a model that tested the mount. A `chmod` or `listxattr` fails with ESTALE although its path exists at all times.

**Cause.** The kernel resolves the path to an inode, whose record is erased before the request arrives. `do_fchmodat` repeats the call only once (`retry_estale`).

**Open.** The request names only the node, and the kernel applies the reply to that inode, so a change of the replacement would also show in the descriptors of the former one. Success without a change would be wrong
if the [inode still exists](bug-removed-inode-has-no-record.md). Neither was built.

**Test.** `MountRequestOrderTest.ChmodFindsTargetThatIsReplacedTwice`, which is expected to fail.
