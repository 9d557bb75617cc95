# A server paused while it loaded a spilled snapshot

Found by the model that wrote [spilled snapshots](bug-snapshot-never-fits.md).

**Symptom.** The server answered nothing for as long as a start takes, so its other shards failed over.

**Cause.** The event loop freed the old state and read the file.

**Fix.** Another thread does both. Until it has finished, the replica reports that it is catching up, starts no session with its primary, and takes no checkpoint.
The event loop still waits for it if the replica is removed or must serve meanwhile.

**Test.** `CapacityRecoveryTest.ServerServesWhileItLoadsASpilledStateTransfer`, with a load that takes 5 simulated seconds.
