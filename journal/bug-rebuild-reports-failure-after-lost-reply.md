# `rebuild-map` reported a failure after it had taken effect

Found by a model that tested the operator's tools, and reproduced in the simulator.

**Symptom.** After a lost reply, the command exited with 1 and "etcd already has a cluster map", although it had written that map.

**Cause.** It repeats an unanswered request, and the controller refused the repetition.

**Fix.** If that refusal follows an attempt with an unknown outcome, the command says so and exits with 4. It cannot report success, because the map does not record which request has written it.

**Tests.** `DisasterRecoveryTest.RebuildReportsUnknownOutcomeAfterLostReply`.
