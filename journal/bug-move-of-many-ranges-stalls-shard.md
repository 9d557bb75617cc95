# A move of 20,000 key ranges caused 90 failovers

Found by a model that tested the fixes of the core and the clients.

**Symptom.** The tree had as many renamed directories. Its creates waited for seconds.

**Cause.** The command sent all ranges at once, and each cost the shard time in proportion to its running exports.

**Fix.** It sends 64 at a time, and the shard no longer rebuilds its list for each. Waiting for each batch to finish was tried and dropped: a killed
command would leave the rest unmoved.

**Test.** `SubtreeCommandTest.MoveOfManyRangesSendsThemInBatches`.
