# A tree that is renamed in during a scan escapes the quota

Found by a model that tested quotas.

**Symptom.** A scan found the limit reached, but creates succeeded in the subdirectories of a tree that had been renamed in meanwhile. That lasted a pause of up to 60 s and a scan, also after `quota set`.

**Cause.** A rename gives the quota flag only to the renamed directory. A scan gives it to the others, and this one had already listed the destination.

**Fix.** No tree can enter a quota at its limit. So the monitor repeats a scan that first reaches a limit without a pause, and `quota set` repeats it before it returns.

The subdirectories still escaped during that scan.

**Second fix.** The flag and the scans are gone. Once a cluster has a quota, every create reads all its ancestors, through a cache. See [Quotas](quotas.md).

**Test.** `QuotaTest.LimitAppliesAtOnceInTreeThatIsRenamedIn`.
