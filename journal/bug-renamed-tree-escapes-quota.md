# A tree that is renamed in during a scan escapes the quota (open)

Found by a model that tested quotas.

**Symptom.** A scan found the limit reached, but creates succeeded in the subdirectories of a tree that had been renamed in meanwhile. That lasted a pause of up to 60 s and a scan, also after `quota set`.

**Cause.** A rename gives the quota flag only to the renamed directory. A scan gives it to the others, and this one had already listed the destination.

**Fix.** No tree can enter a quota at its limit. So the monitor repeats a scan that first reaches a limit without a pause, and `quota set` repeats it before it returns.

**Open.** The subdirectories still escape during that scan. Closing that needs every create to read all its ancestors, also outside quotas, or the rename to fail although the manual promises its success.

There is no third way. A create in such a subdirectory reads records that the rename has not changed, and which are the same as outside any quota. So either it reads further, or the rename changes each directory of the tree before it returns, which is unbounded work.

**Tests.** `QuotaMonitorTest.SetCoversTreeThatIsRenamedInDuringItsScan`; `LimitAppliesInTreeThatIsRenamedInDuringTheScan`, whose first check is expected to fail.
