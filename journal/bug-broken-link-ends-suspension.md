# One broken link ended the suspension of early failovers

Found by a model that tested [the failover of long stalls during a suspension](bug-pausing-server-never-marked.md), which had caused it. No release had it.

**Symptom.** While the link between a busy primary and one backup was broken, a pause of 150 ms caused a false failover despite the suspension.

**Cause.** It sufficed that any one backup had reported the primary as overdue for 160 ms, and the disconnected backup always had.

**Fix.** Each backup's report counts only after its own 160 ms. The controller wakes at each of those deadlines.

**Tests.** `FalseFailoverTest.BrokenLinkDoesNotEndTheSuspension`, `FalseFailoverTest.LongPauseCausesFailoverDespiteSuspensionAndBrokenLink`.
