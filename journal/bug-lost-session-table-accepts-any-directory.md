# A cluster that had lost its session table accepted any data directory

**Fixed in 0.4.** What remained needed a mount of 0.2, which [is refused](no-mixed-versions.md). The rest describes release 0.3.

Found by a model that read the recovery code, and by one that tested the operator's tools.

**Symptom.** After a salvage or a partial backup without the shard of the session table, the first mount decided the data directory. An empty one was accepted, and the real one refused from then on.

**Cause.** Only the header of the session table stored the directory's id.

**Fix.** The primary that has the header reports the id, and a controller records it in the map. A repair or a partial backup writes it back, so mounts of 0.2 start too, and a cluster without objects keeps its directory.
Once a server of this release has reported it, a controller of 0.2 refuses the map; the controllers are upgraded first.

The map may lack the id too. If the repair then finds files with objects, also in the trash or with a writer, but no header, it writes a header that marks the id as lost. A new mount or import is then told to check that its directory has objects, and says so
in a second call. A mount that kept running stores the id with its next renewal. `RenewSession` and `SessionStatus` have one more field each, which no other start sets.

**Cost and limit.** If the map lacked the id, then until it is stored, a mount of 0.2 cannot start. The check cannot tell the real directory from an old copy of it. If all contents are lost too, remove the files that had any and repeat the repair.

**Tests.** `RecoverySessionTest`: `LostSessionTableKeepsDataDirectoryIdWithoutObjects`, `BackupWithoutSessionTableKeepsDataDirectoryId`,
`LostSessionTableRefusesAnotherDataDirectory`, `BackupWithoutSessionTableRefusesAnotherDataDirectory`, `LostSessionTableRequiresTheObjectsOfTheTrash`,
`LostSessionTableRequiresTheObjectsOfUnsettledFiles`, `RunningMountStoresLostDataDirectoryId` and
`LostSessionTableAcceptsEmptyDataDirectoryOnceNoFileHasAnObject`.
