# A client's two map sources were in one rack

Found by a model that cut the power of one of three racks, whose server ids were consecutive.

**Symptom.** Some clients stalled for 1 to 2 s, and the others for 0.4 s.

**Cause.** The sources were two consecutive ids. A client that loses both looks for a third only after a second.

**Fix.** The second source is a random server of another failure domain. After three unanswered subscriptions any process will do.

**Tests.** `DomainOutageTest.EveryClientLearnsOfTheFailoverIfIdsAreConsecutiveInADomain`.
