# A set-ID bit that is set while a file is open is removed late or wrongly (open)

Suspected [in the design](mount-contents.md#set-id-bits), and reproduced by models that tested the mount and fixed bugs. A user has written a file, and another client then gives it a set-ID bit.

- If the user writes again, the library sees the bit until the next settlement. A `stat` on any mount settles first.
- If root writes instead, a `stat` on another mount removes the bit, which ext4 keeps.
- The same can follow a write by a member of the file's new group who has over 1,024 groups: the writer keeps the groups that all its users share, and the earlier list lacks that one. This was read from the history of a random comparison with ext4.

**Cause.** The writing mount does not learn of the `chmod`, and the object does not show who has changed it.

**Open.** Only a request per write is exact: otherwise the servers get the same messages whether the user's last write precedes or follows the `chmod`, and a `chmod` [may not wait for a mount](../docs/architecture.md#invariants).
Hiding the bit from the library while a user is a writer would be wrong whenever no write follows the `chmod`. Mounts are `nosuid`, so no program runs with such a bit.

**Attempt, removed.** Before a write of root, the mount settled and ended a registration that covered other users, and registered again. That passed the second test below, but:

- Ten alternating writes each of root and a user, as to a shared log, made 30 requests, where they now make none. Each such write would wait for a commit, and for an unavailable shard.
- The open file had no writer between the two requests, although a writer is what keeps it from being sealed.
- A registration cannot end during a concurrent write, or while passthrough can map the file, so the bug remained for each `O_RDWR` descriptor there.

The bug only removes a privilege, and another `chmod` restores it.

**Tests.** `SettlementTest.LibrarySeesNoSetIdBitAfterWriteOfRegisteredUser` and `FileStateTest.RemoteSettlementKeepsSetIdBitAfterWriteOfRoot`, both expected to fail.
