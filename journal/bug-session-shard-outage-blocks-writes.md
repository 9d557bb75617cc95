# An outage of the shard with a mount's session blocks its writes on every shard (open)

Found by a model that ran a site's workloads.

**Symptom.** The root directory's shard lost its majority. A job in a `--subtree` mount on another shard wrote for 12 s more, and then waited until the outage ended. `mkdir` and `ls` kept working.

**Cause.** Each write needs the session's lease, and a renewal goes only to the shard with the session's partition. The first partition lies among the root's entries. Locks need the lease too.

**Proposed fix.** Let a mount without locks open a session in a partition on another shard. Its files then need a takeover, because nobody can check whether the former session has ended.

**Test.** `MountStallTest.AppendContinuesDuringAnOutageOfTheSessionsShard`, which is expected to fail.
