# Release 0.2 could not restore the backup of a cluster without a trash

Found by a model that checked the fix of [the backup's version](bug-backup-claims-version-2.md).

**Symptom.** After a full stop of 70 s, the backup of a cluster that never had a trash had version 3. That blocked the return to 0.2.

**Cause.** Each shard records the delay of the trash's expiry whether or not it has a removal, and the backup stored any delay.

**Fix.** The backup omits the delay unless it has a trash entry or a separate inode with a retention. The delay protects only removals from before the step of the clock.

**Test.** `RecoveryTrashTest.BackupHasTheDelayOnlyIfItHasARemoval`.

**Second fix.** A model that checked this fix found that `trash enable /` and `trash disable /` still caused version 3. The backup now ignores the `Retention` of an existing directory, which only covers trash entries.

**Since 0.4.** `BackupHasTheDelayOnlyIfItHasARemoval` was removed in 1f48e1f4, when [the code for old programs was deleted](no-mixed-versions.md).
