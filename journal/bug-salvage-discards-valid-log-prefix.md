# A salvage after three malformed replicas emptied the shard

Found by a model that read the [recovery from malformed entries](bug-malformed-log-stops-server.md), and reproduced in the simulator.

**Symptom.** All three replicas had one malformed entry at the end of their logs. The salvage deleted their checkpoints and all valid entries, and the namespace was empty.

**Cause.** Such a replica started empty, and its first record deleted its data.

**Fix.** It starts with its checkpoint and the entries before the malformed one, and is not intact. A salvage continues from the most recent such log. Its first record is a catalog that lowers the committed index,
so that the next entry can replace the malformed one. If a primary serves instead, the replica still starts again from an empty one, because that primary's log may have the same entry.

**Cost.** Such a replica is loaded twice at the start. The format is unchanged.

**Test.** `MalformedLogTest.SalvageKeepsCheckpointAndValidEntries`.
