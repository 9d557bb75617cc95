# A repair expired removals early after a step of the clock

Found by a model that tested the operator's tools, by reading, and reproduced in the simulator. Not in a release.

**Symptom.** After a forward step of the clock by 30 minutes, a repair erased a removal that was two minutes into its retention period of five.

**Cause.** A repair advances the logical time by an hour. `TrashClock` compares that time with the wall clock, so it saw a backward step of an hour, and subtracted it from the delay of expiry.

**Fix.** The repair advances the logical time in the stored `TrashClockState` by the same amount, in the same log entry.

**Tests.** `RecoveryTrashTest.RepairKeepsTheDelayAfterAStepOfTheClock`.
