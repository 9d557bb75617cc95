# A chown to root can still leave a writer

Found by a model that tested the mount's permissions. Root takes over a file that is open on a mount with a client key. If the user only stores to a mapping, or closes without a write during an append of root, the tree cannot be sealed.

**Cause.** The writer has no registered user, so the servers refuse its settlement, and the mount does not retry.

**Open.** The writer would have to record its key, which changes the inode format. No fix was attempted.

**Test.** `WriterReleaseTest.CloseRemovesIdleWriterDuringAppendOfRoot`, which is expected to fail.
