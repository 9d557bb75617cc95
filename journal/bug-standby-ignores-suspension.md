# A standby controller missed the suspension of early failovers

Found by a model that tested [the fix of repeated false failovers](bug-repeated-false-failovers.md).

**Symptom.** If a primary resumed within 5 ms of its failover, a standby wrote another false failover at its next short pause.

**Cause.** The old primary's report with the new version of the map reached the standby before that map. Its next report came 500 ms later.

**Fix.** A controller that learns of a failover after the old primary has reported that version also starts the suspension.

**Cost.** A controller that reads the map late can suspend needlessly, which delays its early failovers by 160 ms.
A failover for a hung disk starts a suspension too, because its server answers at once. A later pause then delayed a write by 249 ms.

**Tests.** `PrimaryPolicyTest.AnswerBeforeTheMapSuspendsEarlyFailovers`.
