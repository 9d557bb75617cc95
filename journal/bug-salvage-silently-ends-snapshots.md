# A salvage ended the snapshots and their schedule without a word

Found by a model that followed other testers' leads.

**Symptom.** After the loss of the root's shard, no snapshot and no schedule remained. Neither the preview nor the salvage mentioned them. A restore ended the schedule silently too.

**Cause.** The repair reported only what a surviving catalog listed.

**Fix.** The preview names both. A salvage prints how many snapshots remain and which schedule is in effect, which also covers a catalog that has gone back. A restore says that there is none.

**Test.** `ControlPlaneTest.SalvagesShardsAfterLossOfTwoDisks`.
