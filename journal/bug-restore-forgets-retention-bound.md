# After a restore, removals during an outage became final at `trash disable`

Found by a model that followed up leads.

**Symptom.** In a restored cluster, files were removed while the root's shard was unavailable, and the trash was then disabled. The next sweep purged them.

**Cause.** Such a removal gets the retention bound, which a backup did not hold. The sweep was meant to recover it, but does not visit inline directories.

**Fix.** A backup stores the bound in a frame of its own. For an older backup, the restore takes the longest period in its records. The link migration does the same after an upgrade from 0.3.
A cluster that 0.4 has restored recovers the bound from any trash entry, and from a policy that a command replaces.

**Cost.** Release 0.4 cannot read a backup with that frame.

**Tests.** `RestoredRetentionBoundTest`, `TrashUpgradeTest.RestoreOfOldBackupFindsThePeriodOfAnInlineDirectory`.
