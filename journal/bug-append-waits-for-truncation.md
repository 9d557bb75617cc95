# An append waited 200 ms after a truncation

Found by a model that checked the mount. Without passthrough, appends stalled after each `ftruncate` on their mount while another mount appended too.

**Cause.** The append raises the kernel's size before its reply, which waits until earlier truncations have ended. A truncation's handler learns of that end through the inode's lock, which the append holds. Only a timeout ended the cycle.

**Fix.** That lock proves that the kernel has applied all truncations, so an append or `fallocate` ends the wait for them. The reporter's workload went from under 80 appends in 6 s to about 7,000.

**Tests.** `SettlementTest.ConfirmedTruncationDoesNotDelayAGrowth` covers the deadline, and `MountRequestOrderTest.GrowthDoesNotWaitForHandlerOfCompletedTruncation` the handlers' calls.

**Since 0.4.** `ConfirmedTruncationDoesNotDelayAGrowth` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
