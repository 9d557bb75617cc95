# A handle expires early after a failover

Found by a model that tested the core.

**Symptom.** A file was renamed just after the failover of an idle shard. Its handle gave ESTALE up to 30 s before the two minutes were over.

**Cause.** The new primary started from the logical time that it had last logged, and dated the forwarding record with it. The first message of a peer then advanced the clock.

**Fix.** A forwarding record expires once it is older than the logical time that this primary had two minutes ago by its monotonic clock. A new primary therefore expires
none for two minutes. That does not protect a record that moves to another shard, so until a new primary has heard a peer, a rename makes the inode
separate and needs no forwarding record.

**Cost.** The files of those renames stay in their former slots.

**Tests.** `HandleLifetimeTest.FollowsARenameByANewPrimaryForTheWholeRetention`; `FollowsARenameByANewPrimaryAfterAMove`, `NewPrimaryCarriesInodesOnceItHasHeardAPeer`.

## The first fix was incomplete

A model that checked recorded histories found ESTALE after 105 s for 18 to 32 of 600 handles. Any payload counted as hearing a peer, but those without a commit, such as a forwarded rename, have the logical time 0.
A peer that had just failed over too had an equally old time.

A new primary now marks its payloads and adds the highest logical time that it knows. A current peer answers with its own, committed or not. Only forwarding records use this time, because a later date only keeps them longer.
After a restart of all servers nobody is current, so after 5 s any peer's time suffices.

| Rejected | Why |
| --- | --- |
| Only ignoring the time 0 | It leaves the second trigger, and an idle cluster may send nothing committed for long. |
| The time in every payload | Built. Five more bytes each changed the course of the simulated bursts: the longest wait of one rose from 266 to 320 ms, as the mean of 8 seeds. |
| The request's own logical time | A new client's can be as old. |
| Restarting the retention in the importer | A range that moves every minute would keep its records for ever. |

**Cost.** A few small payloads per failover. For 5 s after a restart of all servers, renamed files stay in their slots. What remains: new primaries that hear only each other for over 5 s.

**Tests.** `FollowsARenameByANewPrimaryThatHasHeardOnlyForwards`, `FollowsARenameByANewPrimaryThatHasHeardOnlyAnotherNewOne`, `CarriesInodesAgainAfterARestartOfAllServers`.
