# A crashed mount's writers stayed in root's files while the oldest mount had a client key

Found by a model that tested the mount.

**Symptom.** The library and quotas missed the last writes, and `seal` was refused, although a mount with an administrator key ran.

**Cause.** Only the oldest session scans, and a client key cannot settle a file that only root may write.

**Fix.** If the oldest session has a client key, one with an administrator key that can write the data directory scans in its place.

**Cost.** Two more fields in the header of a session partition.

Since 0.4, the substitute can also be in another partition. Without any, a `stat` on an administrator's mount or `fsck --settle` settles the file.

**Tests.** `ClientKeyScannerTest.YoungerAdministratorSettlesCrashedWriterOfRoot` and `AdministratorOfAnotherPartitionSettlesCrashedWriterOfRoot`.
