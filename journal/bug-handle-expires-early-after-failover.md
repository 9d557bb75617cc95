# A handle expires early after a failover (open)

Found by a model that tested the core.

**Symptom.** A file was renamed just after the failover of an idle shard. Its handle gave ESTALE up to 30 s before the two minutes were over.

**Cause.** The new primary started from the logical time that it had last logged, and dated the forwarding record with it. The first message of a peer then advanced the clock.

**Fix.** A forwarding record expires once it is older than the logical time that this primary had two minutes ago by its monotonic clock. A new primary therefore expires
none for two minutes. A record that was dated so and then moves to another shard still expires early there: the record has no room for a second time, and
delaying all expiry after each import would stop it on a shard that imports steadily.

**Tests.** `HandleLifetimeTest.FollowsARenameByANewPrimaryForTheWholeRetention`; `FollowsARenameByANewPrimaryAfterAMove`, which is expected to fail.
