# A truncation that waited for a slow write-back let a store undo a later write

Found by a model that tested [the wait for queued write-backs](bug-queued-writeback-undoes-write.md), with another Canopy mount as the data directory.

**Symptom.** Without passthrough, mounts A and B had stores to different pages of a file, and A was in a long `msync` of another. B called `ftruncate`. A overwrote B's store and synced. The store then replaced that write.

**Cause.** B's truncation waited for A's queue, while B's kernel suspended the file's write-backs. B therefore reported no progress, and A's recall timed out.

**Fix.** A recall that blocks its mount's own pages reports the progress of the holders as its own. Two such recalls cannot prolong each other, because one of them releases its tokens and then forwards nothing.

**Cost.** A's write waits for as long as B's truncation does.

**Test.** `PageTokensTest.RecallThatBlocksRenewalForwardsHolderProgress`.

**Since 0.4.** `RecallThatBlocksRenewalForwardsHolderProgress` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
