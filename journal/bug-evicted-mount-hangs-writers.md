# After `client evict`, a mount's writers hang

Found by a model that tested the mount.

**Symptom.** Paths failed at once, but a `write` to an open file waited for good once the lease had ended. So did locks, page faults and write-backs.

**Cause.** [A wait for the lease failed](bug-rejected-key-blocks-writes.md) only after a rejection of the connection. An eviction is an answer to each request, and so is the refusal of another data directory.

**Fix.** The session counts as rejected after those answers to a renewal, and after EPERM, until a renewal succeeds. Other errors keep the calls waiting, because failing a write-back in an outage would lose stores.

**Test.** `MountRejectionTest.RefusedRenewalFailsWritesUntilTheNextSuccess`.
