# The critical alert ignored most shards of a cluster with several per server

Found by a model that tested the control plane.

**Symptom.** With twelve shards on six servers, `CanopyShardUnavailable` did not fire for shards 6 to 11.

**Cause.** The controller wrote `canopy_shard_info` in its loop over the servers.

**Fix.** It has its own loop over the shards.

**Test.** `HttpEndpointsTest.ControllerNamesEveryShardAndReportsThatItHearsNoServer`.
