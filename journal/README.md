# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time;
the [manual](../README.md#documentation) describes the present. Add each new entry to this index.

## Namespace and transactions

- [Key space: interleaved subtrees and inline directories](key-space.md)
- [Transactions: one driver, re-execution, and what is volatile](transactions.md)
- [Queues instead of callbacks inside a shard](work-queues.md)
- [Bounded work: entries, messages, turns and slots](bounded-work.md)
- [Listings, tree walks and commands with many paths](bulk-operations.md)
- [Importing an existing tree](import.md)
- [Timestamps while a clock is wrong](wrong-clocks.md)

## Moves and balancing

- [Balancer](balancer.md)
- [The handoff pipeline: what a move costs](handoff-pipeline.md)
- [Relief for a directory that already holds millions of files](populated-directories.md)
- [A burst's first handoff on separate machines](burst-handoff.md)
- [Splitting at the first writes, and announcing before the commit](burst-split.md)
- [A burst's backlog of forwarded requests](forward-backlog.md)

## Clients and routing

- [The client's range cache](client-range-cache.md)
- [Client retransmission and routing](client-retransmission.md)
- [Pacing requests by replies](client-pacing.md)
- [When a client connects, and what a handshake costs](client-connections.md)
- [Pushing hints to clients](hint-push.md)
- [Retransmission under overload](overload.md)
- [The C API and the Python package](language-bindings.md)

## Storage, replication and failover

- [The in-memory state store](state-store.md)
- [The log and checkpoints](durable-log.md)
- [Log shipping and snapshots](log-shipping.md)
- [Pacing the Appends to a backup](append-pacing.md)
- [Reads that wait for no commit](read-confirmation.md)
- [Formats that can change](extensible-formats.md)
- [The codec against Protocol Buffers and FlatBuffers](codec.md)
- [Applying a backup's entries on a second thread](backup-apply-thread.md)
- [Failover: registration, the seal and failure detection](failover.md)
- [Draining, replacing and restarting servers, and rebuilding the map](cluster-changes.md)
- [Old disks, a taken id, full disks, and outages in the middle of a change](control-plane-faults.md)
- [Salvage: serving after two disks of a shard are lost](salvage.md)
- [Broken links: relay, do not fail over](broken-links.md)

## Network and security

- [The transport: epoll for data, a worker thread for handshakes](transport.md)
- [Network threads, TLS records and io_uring](network-threads.md)
- [System calls and wakeups of an unbatched operation](system-calls.md)
- [TLS records: libssl instead of a hand-written layer](tls-records.md)
- [Confinement, revocation and client limits](access-control.md)

## The mount

- [One authority for a file's size and mtime](mount-contents.md)
- [The latency of a call through a mount](mount-latency.md)
- [Requests, commits and CPU time of programs on a mount](mount-call-costs.md)
- [Bursts of small files through 256 mounts](mount-bursts.md)
- [Path lookups through a mount](mount-lookups.md)
- [Two mounts against a model](mount-model-test.md)
- [The page cache of a growing or mapped file](mount-page-cache.md)
- [Who checks permissions on a mount](mount-permissions.md)
- [POSIX ACLs](posix-acls.md)
- [Renames by another mount](mount-renames.md)
- [Sessions, locks and the deletion of file contents](mount-sessions.md)
- [Quotas: measure instead of count](quotas.md)
- [Undelete: leave the records where they are](trash.md)
- [Sealed trees: caching in mounts without making writers wait](sealed-trees.md)
- [Sessions and locks of 20,000 mounts](many-mounts.md)

## Administration

- [fsck and subtree moves on a changing cluster](online-administration.md)
- [One consistent snapshot for backup and fsck](consistent-snapshot.md)
- [Memory and disk limits](capacity-limits.md)
- [Monitoring without slowing the servers](monitoring.md)
- [Processes and ports of a local cluster](local-cluster.md)

## Latency and CPU time

- [Burst latency on one machine](burst-latency.md)
- [The tail without a burst](tail-latency.md)
- [The split of a burst, on separate machines](burst-series.md)
- [The wide split, on separate machines](wide-split-series.md)
- [Faults under load, on separate machines](fault-series.md)
- [The stages of a commit under load](commit-latency.md)
- [Sync pacing and batch size against latency](sync-pacing.md)
- [CPU per operation](cpu-per-operation.md)
- [The CPU time that 0.2 had lost against 0.1](cpu-regression.md)

## Runs at scale

- [The full load on one machine](full-load-on-one-machine.md)
- [A server with 94 million files](full-size.md)
- [Separate machines: 64 and 1,000 servers](scaling.md)
- [Costs that grow with the cluster](large-cluster-costs.md)
- [Is resident memory bounded?](soak.md)
- [Comparing with CephFS](cephfs-comparison.md)
- [The runs behind the figures of release 0.1](runs-of-0.1.md)

## Measuring tools

- [Workloads whose answers do not depend on timing](workload-generator.md)
- [A replayer that is not the bottleneck](replayer.md)
- [Costs in the simulated replay](simulator-costs.md)

## Verification

- [Deterministic simulation](simulation.md)
- [The linearizability checker](linearizability-checker.md)
- [The Spin models](protocol-models.md)
- [Can the checks fail?](test-strength.md)
- [Independent check of the guarantees](independent-check.md)
- [Review of the last fixes of 0.2](review-of-last-fixes.md)
- [What the code assumes about its dependencies](dependency-assumptions.md)
- [The time of continuous integration](ci-time.md)
- [Tests that fail only sometimes](flaky-tests.md)
