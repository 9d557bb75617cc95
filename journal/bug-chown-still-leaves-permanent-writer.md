# A chown to root could still leave a writer

Found by a model that tested the mount's permissions. Root took over a file that was open on a mount with a client key. If the user only stored to a mapping, or closed without a write during an append of root, the tree could not be sealed.

**Cause.** The writer had no registered user, so the servers refused its settlement.

**Fix.** The right to settle now follows from [the writer's key](bug-chown-leaves-permanent-writer.md), not from its users.

**Tests.** `WriterReleaseTest.CloseRemovesIdleWriterDuringAppendOfRoot` and `CloseAfterChownToRootDoesNotHideAStore`.
