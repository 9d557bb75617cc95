# A replaced process registered again

Found by a model that tested storage and replication.

**Symptom.** A hung machine was replaced by one with the same address, and later resumed. The controller registered the old process again, and it
sealed a shard with its outdated log: 10 of 10 acknowledged creates were lost, and two servers aborted. Without further faults, the two
processes took the id from each other about 40 times a second.

**Cause.** Controller and server recognized a replaced process only by its address. A delayed report of a dead process could take the id too.

**Fix.** Both compare incarnations. A controller registers a process only if that has never been registered and reports a map that has the
server's current entry. The first condition alone misses a report that was sent before the registration. A registered process exits when the map
names another one. An administrator's request is planned without such reports too.

**Cost.** One more round trip to a controller at each start of a server. The model in `spec/failover.pml` already assumed this rule.

**Tests.** `ControllerTest.NeverRegistersReplacedProcessAtSameAddressAgain`, `ControllerTest.IgnoresDelayedClaimOfReplacedProcess`,
`MapAuthorityTest.ProcessExitsWhenSuccessorHasSameAddress`.
