# Replies to a relayed client were sent over its broken link

Found by a model that tested the core.

**Symptom.** A client reached one server only through a relay. Its reads took 1 to 8 s, and its renames between shards 1 s.

**Cause.** The route of a relayed request named the unreachable server as its entry. A backup or a deciding shard that did not reply directly sent the reply there.

**Fix.** The route names the relay.

**Tests.** `BrokenLinkTest.BackupAnswersRelayedReadThroughTheRelay`.
