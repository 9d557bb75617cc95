# A handle expires early after a failover

Found by a model that tested the core.

**Symptom.** A file was renamed just after the failover of an idle shard. Its handle gave ESTALE up to 30 s before the two minutes were over.

**Cause.** The new primary started from the logical time that it had last logged, and dated the forwarding record with it. The first message of a peer then advanced the clock.

**Fix.** A forwarding record expires once it is older than the logical time that this primary had two minutes ago by its monotonic clock. A new primary therefore expires
none for two minutes. That does not protect a record that moves to another shard, so until a new primary has heard a peer, a rename makes the inode
separate and needs no forwarding record.

**Cost.** The files of those renames stay in their former slots.

**Tests.** `HandleLifetimeTest.FollowsARenameByANewPrimaryForTheWholeRetention`; `FollowsARenameByANewPrimaryAfterAMove`, `NewPrimaryCarriesInodesOnceItHasHeardAPeer`.
