# A salvage whose reply was lost reported that every shard serves

Found by a model that tested the operator's tools.

**Symptom.** The command failed with "every shard serves", while all shards stayed frozen.

**Cause.** The retransmitted request found nothing left to salvage.

**Fix.** While the map has a salvage without a finished repair, the request succeeds without a change, and the command goes on to the repair. So does a second run after an interruption.

**Tests.** `DisasterRecoveryTest.SalvageSucceedsDespiteLostReply`.
