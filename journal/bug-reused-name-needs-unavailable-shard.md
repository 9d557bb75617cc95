# A reused directory name needs an unavailable shard (open)

Found by a model that recorded histories under faults.

**Symptom.** `/current` was renamed and made again, and the shard of the former directory went down. Every call of a new client below `/current` timed out.

**Cause.** The client predicts the former directory's key, and only that key's owner corrected the prediction.

**Fix.** When a request has had no reply for 2 s, the client resolves its path on the owner of the first component, and caches the placement. Waiting reads
and all later calls then use the right key. A second model found two gaps, which are closed: if the path's parent does not resolve, the lookup repeats with
shorter prefixes; and up to 16 lookups may exceed the limit on lanes, because all lanes can be waiting for them.

A mutation cannot change its anchor while an attempt may yet execute. So a server that has known of the owner's failure for a second refuses a first attempt instead of forwarding it, as the owner's server does
while it does not serve. After such a refusal the client looks up the placement, waits up to 100 ms for the answer or a new cluster map, and predicts the anchor again.
Refusing at once lengthened an ordinary failover to over 150 ms in `StandbyControllerDistributesMapOfCrashedWriter`.
A model that tested this fix found that one reset between healthy servers caused refusals indefinitely, because nothing made the owner send a message. A refusal now queries the owner.

**Still open.** A first attempt that is lost instead of refused, as just after a power loss, still waits. No client can tell it from one that is only delayed, which would execute again under its first anchor if the former directory got its name back.
Avoiding it needs a lookup before the first mutation in every directory, a second round trip for each client of a burst.

**Cost.** A mutation whose first attempt is refused takes a lookup longer, at most 100 ms.

**Tests.** `OutageIsolationTest.*BelowAReusedName*`, `ResetBetweenServersDoesNotDelayFirstWrites` and `NewDirectoryDoesNotNeedTheShardOfItsNamesPreviousDirectory`. `CreateBelowAReusedNameSurvivesAnUnnoticedPowerLoss` is expected to fail.
