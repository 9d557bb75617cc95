# A backup that release 0.2 cannot read claimed version 2

Found by a model that tested the recovery fixes. It is a regression of [the trash's delay in backups](bug-restore-loses-trash-delay.md).

**Symptom.** After a stop of 75 s, release 0.2 failed to restore a new backup with "unknown message type 2", as if the file were damaged.

**Cause.** The frame for the delay was added without a new format version.

**Fix.** A backup with that frame has version 3. The others keep version 2, so that 0.2 still restores them.

**Test.** `BackupFileTest.HasVersion3OnlyWithATrashDelay`.

**Since 0.4.** `HasVersion3OnlyWithATrashDelay` was removed in 1f48e1f4, when [the code for old programs was deleted](no-mixed-versions.md).
