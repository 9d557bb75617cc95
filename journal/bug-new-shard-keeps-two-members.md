# A new shard of a nearly full cluster kept two members

Found by a model that tested the fixes of replication. Not in a release.

**Symptom.** A server above 80% of its memory limit paused while another was added. The new shard kept two members, and no replica moved to the new server.

**Cause.** The capacity check was waived only for a shard without members. A shard of two also excluded its servers from rebalancing.

**Fix.** In a shard's first epoch, a missing preferred member joins at any capacity level. A shard that no server can join does not block rebalancing.

**Limits.** After a change of primary, the third member needs a server below 80%. The waiver must not apply to a large shard after a salvage.

**Tests.** `LateInitialVoterTest`.
