# An io_uring write with `RWF_NOAPPEND` is appended

**Fixed in 0.4** by [write capabilities](mount-capabilities.md), except [at an outdated size](bug-flag-at-outdated-size-is-ignored.md). The rest describes release 0.3.

Found by a model that tested the mount.

**Symptom.** On a descriptor with `O_APPEND`, the bytes land at the end instead of at their offset.

**Cause.** A request has only the flags of the description, and a thread of io_uring shows no arguments in `/proc`.

**Attempt, removed.** A request was no append if a queue entry with `RWF_NOAPPEND` had its offset and its bytes. But [the queues cannot identify a write](bug-ring-append-overwrites-append.md):
an append whose entry had been reused overwrote another mount's append.

**Tests.** In `MountIoUringTest`, `WriteWithNoAppendFlagKeepsItsOffset` and `WriteWithNoAppendFlagKeepsTheFilePosition` are expected to fail. `AppendIgnoresUnrelatedEntryWithNoAppendFlag` fails with the attempt.
