# Drained servers started an empty cluster

**Fixed in 0.4.** Only [`canopy cluster create`](cold-start.md#creation-and-logged-members) creates a cluster, and the test passes. The rest describes release 0.3.

Found by two models, which tested storage and the operator's tools.

**Symptom.** The three initial servers were drained in favour of added ones. After the loss of etcd's data they reported first, and the controllers
created a new cluster on them. It was `healthy` and acknowledged writes, and `rebuild-map` was refused.

**Cause.** A controller recognized an earlier cluster only by a replica or by a map in memory. A restarted drained server has neither.

**Fix.** A server reports whether its log has any record, and a controller treats such a server that the map lacks as proof of a lost map. Truncation
keeps the last catalog record, so this holds for existing directories and needs no new format. A registration, or damage that discards the log, adds
a catalog to a log without records.

A controller that has seen a map with added servers also creates no cluster until it restarts, and says so. To reinstall such a cluster with its old keys, restart the controllers.

**Limit.** If a controller has started after the loss, and all initial servers report to it with empty directories before any other server does, nothing distinguishes that from an installation.
No fix is possible with the present state: the controllers store nothing outside etcd, so that controller, etcd and those servers have the same files and messages as at the installation, where they must create the cluster.
A wait for other servers would delay every installation, and end while those are still down.
An explicit command for the creation would distinguish the two, but would stop every installation that follows the manual of 0.2.
The manual's procedure therefore starts empty servers last. `DisasterRecoveryTest.StartsNoEmptyClusterIfInitialServersAndEtcdHaveLostTheirData` shows it, and is expected to fail.

**Tests.** `DrainedServerTest.StartsNoNewCluster*` and `DisasterRecoveryTest.ControllerThatKnowsOfAddedServersStartsNoEmptyCluster`. With damaged disks, the rebuild needs `--absent` for the drained servers. Accepting it because three intact replicas end in one epoch would be unsafe:
they can be a lagging member, a member that has just left and a server that was joining, while only the two damaged disks had the last commits.
