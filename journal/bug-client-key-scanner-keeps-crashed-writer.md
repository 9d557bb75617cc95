# A crashed mount's writers stayed in root's files while the oldest mount had a client key (open)

Found by a model that tested the mount.

**Symptom.** The library and quotas missed the last writes, and `seal` was refused, although a mount with an administrator key ran.

**Cause.** Only the oldest session scans, and a client key cannot settle a file that only root may write.

**Fix.** If the oldest session has a client key, one with an administrator key that can write the data directory scans in its place.

**Cost.** Two more fields in the header of a session partition.

**What remains.** The substitute must be in the scanner's partition, which can differ beyond 256 mounts. Without one, a `stat` on an administrator's mount or `fsck --settle` settles the file.

**Tests.** `ClientKeyScannerTest.YoungerAdministratorSettlesCrashedWriterOfRoot`. `AdministratorOfAnotherPartitionSettlesCrashedWriterOfRoot` shows what remains.
