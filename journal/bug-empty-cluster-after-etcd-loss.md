# Drained servers started an empty cluster

Found by two models, which tested storage and the operator's tools.

**Symptom.** The three initial servers were drained in favour of added ones. After the loss of etcd's data they reported first, and the controllers
created a new cluster on them. It was `healthy` and acknowledged writes, and `rebuild-map` was refused.

**Cause.** A controller recognized an earlier cluster only by a replica or by a map in memory. A restarted drained server has neither.

**Fix.** A server reports whether its log has any record, and a controller treats such a server that the map lacks as proof of a lost map. Truncation
keeps the last catalog record, so this holds for existing directories and needs no new format. A registration, or damage that discards the log, adds
a catalog to a log without records.

**Limit.** If all initial servers start with empty directories before any other server reports, nothing distinguishes that from an installation.
No fix is possible with the present state: the controllers store nothing outside etcd, so every running process has the same inputs as at the installation, where it must create the cluster.
An explicit command for the creation would distinguish the two, but would stop every installation that follows the manual of 0.2.
The manual's procedure therefore starts empty servers last. `DisasterRecoveryTest.StartsNoEmptyClusterIfInitialServersAndEtcdHaveLostTheirData` shows it, and is expected to fail.

**Tests.** `DrainedServerTest.StartsNoNewCluster*`. With damaged disks, the rebuild needs `--absent` for the drained servers. Accepting it because three intact replicas end in one epoch would be unsafe:
they can be a lagging member, a member that has just left and a server that was joining, while only the two damaged disks had the last commits.
