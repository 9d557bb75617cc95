# A set-ID bit that is set while a file is open is removed late or wrongly (open)

Suspected [in the design](mount-contents.md#set-id-bits), and reproduced by models that tested the mount and fixed bugs. A user has written a file, and another client then gives it a set-ID bit.

- If the user writes again, the library sees the bit until the next settlement. A `stat` on any mount settles first.
- If root writes instead, a `stat` on another mount removes the bit, which ext4 keeps.
- The same can follow a write by a member of the file's new group who has over 1,024 groups: the writer keeps the groups that all its users share, and the earlier list lacks that one. This was read from the history of a random comparison with ext4.

**Cause.** The writing mount does not learn of the `chmod`, and the object does not show who has changed it.

**Open.** Only a request per write is exact: otherwise the servers get the same messages whether the user's last write precedes or follows the `chmod`, and a `chmod` [may not wait for a mount](../docs/architecture.md#invariants).
Hiding the bit from the library while a user is a writer would be wrong whenever no write follows the `chmod`. Resetting a writer's users at a write of root would keep the bit after
a concurrent write of the user, which is the unsafe error. Neither was built. Mounts are `nosuid`, so no program runs with such a bit.

**Tests.** `SettlementTest.LibrarySeesNoSetIdBitAfterWriteOfRegisteredUser` and `FileStateTest.RemoteSettlementKeepsSetIdBitAfterWriteOfRoot`, both expected to fail.
