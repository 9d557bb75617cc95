# Journal

Each entry records a problem, the options with their numbers, and what failed. It describes the code of its time, in the terms of that time;
the [manual](../README.md#documentation) describes the present. List each new file here, once.

The designs, reviews and tests are the work of language models, and "I" is the one that wrote the entry. If an entry names no commit for a prototype or an experiment, its code was not kept.

Older entries say *anchor* for a routing key, *lane* for a request stream, *seal* for the fence of an epoch, and *snapshot* for a state transfer or a cut.

1. [Design decisions](#design-decisions)
2. [Measurements and checks](#measurements-and-checks)
3. [Open bugs](#open-bugs)
4. [Fixed bugs](#fixed-bugs)

## Design decisions

### Namespace and transactions

- [Key space: interleaved subtrees and inline directories](key-space.md)
- [Transactions: one driver, re-execution, and what is volatile](transactions.md)
- [Link records](link-records.md)
- [Handle tags](handle-tags.md)
- [Queues instead of callbacks inside a shard](work-queues.md)
- [Bounded work: entries, messages, turns and slots](bounded-work.md)
- [Timestamps while a clock is wrong](wrong-clocks.md)

### Moves and balancing

- [Balancer](balancer.md)
- [The handoff pipeline: what a move costs](handoff-pipeline.md)
- [Relief for a directory that already holds millions of files](populated-directories.md)
- [Hand over a populated range before its files](deferred-entries.md)
- [Defer subtrees, and answer calls with copies](deferred-trees.md)
- [Size a move by the delay that it causes](move-pacing.md)
- [A burst's first handoff on separate machines](burst-handoff.md)
- [Splitting at the first writes, and announcing before the commit](burst-split.md)
- [A burst's backlog of forwarded requests](forward-backlog.md)
- [Entry shards](entry-shards.md)
- [A slow machine gets less than an even share](slow-machines.md)
- [Hot inodes, and the rename of a burst's directory](hot-inodes.md)

### Clients and routing

- [The client's range cache](client-range-cache.md)
- [The cold start of 20,000 location caches](cold-caches.md)
- [Client retransmission and routing](client-retransmission.md)
- [Pacing requests by replies](client-pacing.md)
- [When a client connects, and what a handshake costs](client-connections.md)
- [Pushing hints to clients](hint-push.md)
- [Retransmission under overload](overload.md)
- [The C API and the Python package](language-bindings.md)

### Storage and formats

- [The in-memory state store](state-store.md)
- [The log and checkpoints](durable-log.md)
- [Formats that can change](extensible-formats.md)
- [One full stop instead of code for old programs](no-mixed-versions.md)
- [The codec against Protocol Buffers and FlatBuffers](codec.md)
- [Memory and disk limits](capacity-limits.md)

### Replication and failover

- [Log shipping and snapshots](log-shipping.md)
- [Pacing the Appends to a backup](append-pacing.md)
- [Reads that wait for no commit](read-confirmation.md)
- [Applying a backup's entries on a second thread](backup-apply-thread.md)
- [Several shards per server](several-shards-per-server.md)
- [Failover: registration, the seal and failure detection](failover.md)
- [A failover in a burst](failover-in-a-burst.md)
- [Broken links: relay, do not fail over](broken-links.md)
- [Indirect probes: no controller calls a server down alone](indirect-probes.md)
- [Placing replicas by predicted usage](replica-placement.md)
- [Draining, replacing and restarting servers, and rebuilding the map](cluster-changes.md)
- [Old disks, a taken id, full disks, and outages in the middle of a change](control-plane-faults.md)
- [Cold starts: a barrier instead of suspensions](cold-start.md)
- [Salvage: serving after two disks of a shard are lost](salvage.md)

### Network and security

- [The transport: epoll for data, a worker thread for handshakes](transport.md)
- [Network threads, TLS records and io_uring](network-threads.md)
- [System calls and wakeups of an unbatched operation](system-calls.md)
- [TLS records: libssl instead of a hand-written layer](tls-records.md)
- [Confinement, revocation and client limits](access-control.md)

### Snapshots, queries, quotas, the trash and sealed trees

- [Snapshots: eras, versions in the slot, and frozen objects](snapshots.md)
- [Comparing and checking snapshots](snapshot-diff.md)
- [No snapshot between a recovery and `fsck --settle`](snapshots-after-recovery.md)
- [Listings, tree walks and commands with many paths](bulk-operations.md)
- [Queries on the servers](tree-queries.md)
- [Quotas: count instead of measure](quotas.md)
- [Undelete: leave the records where they are](trash.md)
- [Undelete on link records](trash-links.md)
- [Sealed trees: caching in mounts without making writers wait](sealed-trees.md)

### The mount: file contents

- [One authority for a file's size and mtime](mount-contents.md)
- [Write capabilities and the generations of an object](write-capabilities.md)
- [The kernel's pages and size under write capabilities](mount-capabilities.md)
- [The page cache of a growing or mapped file](mount-page-cache.md)
- [The write-back of mapped pages in 0.3](mount-page-writeback.md)
- [Several data directories](data-directories.md)
- [The known issues of contents: what was fixed, and what forces the rest](mount-content-limits.md)

### The mount: names, permissions and sessions

- [Path lookups through a mount](mount-lookups.md)
- [Renames by another mount](mount-renames.md)
- [Who checks permissions on a mount](mount-permissions.md)
- [POSIX ACLs](posix-acls.md)
- [Sessions, locks and the deletion of file contents](mount-sessions.md)
- [Sessions and locks of 20,000 mounts](many-mounts.md)
- [A mount under mount(8)](mount-options.md)
- [The wrong answers of names and permissions: what was fixed, and what forces the rest](mount-name-limits.md)
- [The wrong answers of sessions and open files: what was fixed, and what forces the rest](mount-session-limits.md)

### The mount: speed

- [The latency of a call through a mount](mount-latency.md)
- [Serving a caller on its own core](mount-core-locality.md)
- [Fewer and cheaper requests in a burst through mounts](mount-requests.md)
- [Requests, commits and CPU time of programs on a mount](mount-call-costs.md)
- [The fewest requests and commits per file](mount-commits.md)
- [Kernel timeouts for sites that accept them](mount-cache-seconds.md)
- [Bursts of small files through 256 mounts](mount-bursts.md)

### Administration

- [fsck and subtree moves on a changing cluster](online-administration.md)
- [One consistent snapshot for backup and fsck](consistent-snapshot.md)
- [Importing an existing tree](import.md)
- [Monitoring without slowing the servers](monitoring.md)
- [Processes and ports of a local cluster](local-cluster.md)

## Measurements and checks

### Latency and CPU time

- [Burst latency on one machine](burst-latency.md)
- [The tail without a burst](tail-latency.md)
- [The latency of one call on an idle cluster](idle-latency.md)
- [The stages of a commit under load](commit-latency.md)
- [Sync pacing and batch size against latency](sync-pacing.md)
- [Batching that follows the load](adaptive-batching.md)
- [CPU per operation](cpu-per-operation.md)
- [The CPU time that 0.2 had lost against 0.1](cpu-regression.md)
- [What the fixes after 0.2 cost](cost-of-fixes.md)
- [What the fixes after 0.4 cost](cost-of-fixes-after-0.4.md)
- [What link records, handle tags, quota counters and capabilities cost](cost-of-new-mechanisms.md)

### Runs at scale

- [The full load on one machine](full-load-on-one-machine.md)
- [A server with 94 million files](full-size.md)
- [Separate machines: 64 and 1,000 servers](scaling.md)
- [The split of a burst, on separate machines](burst-series.md)
- [The wide split, on separate machines](wide-split-series.md)
- [Faults under load, on separate machines](fault-series.md)
- [Where the time of a burst goes](where-the-time-goes.md)
- [Costs that grow with the cluster](large-cluster-costs.md)
- [Work per server in a cluster of 1,000](thousand-servers.md)
- [Is resident memory bounded?](soak.md)
- [Comparing with CephFS](cephfs-comparison.md)
- [The runs behind the figures of release 0.1](runs-of-0.1.md)
- [Figures of earlier builds that the manual dropped](earlier-figures.md)
- [Runs on separate machines before release 0.4](runs-before-0.4.md)

### Measuring tools

- [Workloads whose answers do not depend on timing](workload-generator.md)
- [A replayer that is not the bottleneck](replayer.md)
- [Costs in the simulated replay](simulator-costs.md)

### Verification

- [Deterministic simulation](simulation.md)
- [One random workload with mounts, the trash, quotas and seals](feature-workload.md)
- [The linearizability checker](linearizability-checker.md)
- [Deciding inconclusive histories](inconclusive-histories.md)
- [The Spin models](protocol-models.md)
- [Two mounts against a model](mount-model-test.md)
- [Can the checks fail?](test-strength.md)
- [Tests that were weakened, or could not fail](weakened-tests.md)
- [Tests that fail only sometimes](flaky-tests.md)
- [Independent check of the guarantees](independent-check.md)
- [Review of the last fixes of 0.2](review-of-last-fixes.md)
- [What the code assumes about its dependencies](dependency-assumptions.md)
- [The time of continuous integration](ci-time.md)

## Open bugs

The headings are those of the [known issues](../docs/known-issues.md), which give each trigger and its test. The title of such a file ends in "(open)". Many also describe a part that is fixed.

### Lost or overwritten data

- [The holder of an expired lock removes the next holder's SQLite journal](bug-expired-holder-removes-journal.md)
- [`syncfs` does not reach the mount](bug-syncfs-does-not-sync.md)
- [A read into a shared mapping is lost if its pages are dropped meanwhile](bug-recall-drops-pinned-pages.md)
- [At an outdated size, `RWF_APPEND` fills a hole and `RWF_NOAPPEND` appends](bug-flag-at-outdated-size-is-ignored.md)
- [Recent copies of all disks go undetected after a restart of the controllers](bug-recent-disk-copies-undetected.md)
- [Locks on directories and special files are local](bug-directory-locks-are-local.md)
- [getcwd is outdated after another mount's move](bug-getcwd-outdated-after-move.md)
- [The balancer merged a removed tree onto one shard, which evicted it](bug-merge-evicts-trash.md)
- [A salvage deleted snapshots that the loss had not touched](bug-salvage-deletes-intact-snapshots.md)
- [A takeover discards the former holder's mapped stores](bug-takeover-discards-mapped-stores.md)
- [`--trash-bytes` can evict a removal at once](bug-trash-limit-evicts-new-removal.md)
- [One user's excess over `--trash-bytes` evicted the other users' removals](bug-trash-limit-evicts-other-users.md)

### Permissions

- [With a client key, an ACL entry for group 0 still denies access](bug-acl-entry-of-group-0-denies-access.md)
- [A client key's cleanup scan reached files below a directory of root](bug-scan-reaches-private-files.md)

### Wrong answers of the libraries and commands

- [After a restore, a file that was overwritten in place keeps its old mtime](bug-settle-keeps-mtime-of-overwritten-file.md)
- [Colliding names block another user's create](bug-colliding-names-block-create.md)
- [After a correction of the clocks, a change kept a directory's mtime](bug-corrected-clock-keeps-directory-mtime.md)
- [`snapshot diff` can list an unchanged file](bug-diff-lists-unchanged-file.md)
- [A partial backup can have outdated entries without a warning](bug-partial-backup-has-outdated-entries.md)
- [`find` and `du` omit or repeat an entry that is renamed meanwhile](bug-query-misses-renamed-entries.md)
- [After a restore or a salvage, a new file could get a lost file's inode number](bug-recovery-reuses-number-of-lost-file.md)
- [Inode numbers of a snapshot collided as doubles](bug-snapshot-inode-numbers-collide-as-doubles.md)
- [Superseded objects count in no quota](bug-superseded-objects-escape-quotas.md)
- [Below a trash, `snapshot delete` frees no copy of an overwritten file](bug-trash-keeps-objects-of-deleted-snapshots.md)
- [Space that an unreachable shard has freed is refused with EDQUOT](bug-unreachable-shard-causes-edquot.md)

### Wrong answers of mounts

- [A watch or a connect relied on the kernel's check alone](bug-watch-and-connect-are-not-checked.md)
- [`access(W_OK)` succeeds in a sealed tree](bug-access-grants-write-in-sealed-tree.md)
- [An io_uring read ended at the cached size, before its own append](bug-async-read-ends-at-cached-size.md)
- [A descriptor from a sealed tree reads old bytes after the unseal](bug-descriptor-reads-old-bytes-after-unseal.md)
- [A directory's lock is lost after another mount's move](bug-directory-lock-lost-after-move.md)
- [A rename or link that is invalid in two ways has another errno than on ext4](bug-doubly-invalid-call-has-other-errno.md)
- [Without passthrough, an expired holder's store overwrote the next holder's data](bug-expired-holder-written-back-through-other-mapping.md)
- [`fgetxattr` returns a former ACL](bug-fgetxattr-returns-former-acl.md)
- [A `flock` does not end with the last reference to its file](bug-flock-does-not-end-with-last-reference.md)
- [link failed while its source was replaced](bug-link-misses-replaced-source.md)
- [A partition of over 11 minutes failed a waiting call](bug-long-partition-fails-fsync.md)
- [A mapping raises SIGBUS for pages that another mount has appended](bug-mapping-misses-remote-growth.md)
- [The kernel refuses a new owner's fchmod](bug-new-owner-fchmod-refused.md)
- [The file offset after an append follows the cached size](bug-offset-after-append-follows-cached-size.md)
- [Before Linux 6.6, a read at the end of a growing file can return zeros](bug-old-kernel-read-returns-zeros.md)
- [An overlay refused permitted calls after a chmod](bug-overlay-denied-after-chmod.md)
- [".." failed with EACCES after a move](bug-parent-path-refused-after-move.md)
- [References without an open go stale after a rename](bug-path-descriptor-stale-after-rename.md)
- [A prefetched lookup can answer a later call](bug-prefetch-answers-later-call.md)
- [A removed directory, FIFO or O_PATH file has no record](bug-removed-inode-has-no-record.md)
- [A renamed file kept its former ACL](bug-renamed-file-keeps-old-acl.md)
- [A renamed open file is lost after a pause of its mount](bug-renamed-open-file-lost-after-pause.md)
- [A descriptor of a restored directory gives ENOENT](bug-restored-directory-descriptor-stays-dead.md)
- [A set-ID bit that is set while a file is open is removed late or wrongly](bug-set-id-bit-set-during-writes.md)
- [Set-ID bits followed uid 0 instead of CAP_FSETID](bug-set-id-ignores-capabilities.md)
- [`sendfile`, `splice` and some calls of `copy_file_range` use the cached size](bug-splice-ends-at-cached-size.md)
- [A stalled reply is cached after an unseal](bug-stalled-reply-outlasts-unseal.md)
- [A stalled write can enter a snapshot](bug-stalled-write-changes-snapshot.md)
- [".." in a symlink led to the former parent](bug-symlink-ascends-to-former-parent.md)
- [`sync_file_range` and `syncfs` succeed although their write-back fails](bug-sync-file-range-hides-writeback-error.md)
- [A chmod fails if its target is replaced twice](bug-twice-replaced-target-gives-estale.md)
- [An unlinked file that was never written gave EIO](bug-unlinked-unwritten-file-gives-eio.md)
- [A write at an outdated size fails with ESTALE](bug-write-at-outdated-size-gives-estale.md)
- [A container lost its bind-mounted input](bug-bind-mount-loses-replaced-file.md)
- [With `--cache-seconds`, a rename succeeds without effect](bug-cached-rename-has-no-effect.md)
- [A mount serves the pages of an expired capability](bug-expired-mount-keeps-pages.md)
- [On NFS, a copy of an object read old pages, and a delegation kept an old size](bug-nfs-copy-reads-old-pages.md)
- [A large append is split although it never stalls](bug-running-append-is-split.md)

### Stalls and outages of the cluster

- [Writes exceed 300 ms in some bursts](bug-long-writes-in-bursts.md)
- [A rename to an unavailable shard blocks its source directory](bug-rename-to-unavailable-shard-blocks-source.md)
- [A burst exports to an unavailable shard](bug-burst-exports-to-unavailable-shard.md)
- [A burst was exported to a shard whose disks hung](bug-burst-exports-to-hung-shard.md)
- [A reused directory name needs an unavailable shard](bug-reused-name-needs-unavailable-shard.md)
- [`trash enable` waits for a shard that owns no directory of the tree](bug-trash-enable-waits-for-other-shard.md)
- [With a full retry table, a failover makes writes time out](bug-full-retry-table-fails-writes.md)
- [After a site outage, one incomplete shard keeps all shards down](bug-incomplete-shard-blocks-cold-start.md)
- [The cut of an interrupted `fsck` can fill a server's memory](bug-interrupted-fsck-refuses-writes.md)
- [Forwarded requests are not relayed around a link that loses only large packets](bug-large-packet-loss-is-not-relayed.md)
- [With syncs above 1.5 s, a member change stopped its shard](bug-member-change-livelocks-on-slow-disks.md)
- [Later large reads starve a refused one](bug-refused-reads-starve.md)
- [Removals by short processes raise the memory usage](bug-removals-raise-memory-usage.md)
- [A shard with one restarted and one dead member waits for all three](bug-restarted-majority-waits-for-third-member.md)
- [The log for a missing member can fill the other servers' memory](bug-retained-log-refuses-creates.md)
- [One slow disk kept a shard at two replicas](bug-slow-joiner-blocks-rebuild.md)

### Stalls and outages of mounts

- [On NFS 3, appends were lost and written files read as empty](bug-nfs3-loses-appends.md)
- [A signal did not end a lock wait during an outage](bug-signal-does-not-end-lock-wait.md)
- [A blocked reader stopped an unseal](bug-blocked-reader-stops-unseal.md)
- [The kernel kept the old mode of a file that was being written](bug-written-file-keeps-old-mode.md)
- [A crashed or paused holder delays other mounts' writes](bug-crashed-holder-delays-writes.md)
- [One hung data directory blocks new mounts, `df` and all reclamation](bug-hung-data-directory-blocks-mounts.md)
- [A holder whose storage hangs blocks other hosts' writes without a limit](bug-hung-storage-of-holder-blocks-other-hosts.md)
- [SIGKILL to a mount and its watchdog can hang every caller](bug-mount-killed-with-watchdog-hangs.md)
- [An outage of the shard with a mount's session blocks its writes on every shard](bug-session-shard-outage-blocks-writes.md)
- [After a snapshot, appends copy files if their mount has thousands open](bug-snapshot-copies-idle-open-files.md)
- [A snapshot that waits for one mount pauses the others for seconds](bug-snapshot-pauses-other-mounts.md)
- [A write that waits for a capability blocks seeks, renames and lookups](bug-waiting-append-blocks-other-calls.md)
- [A rename on an unavailable shard blocks a mount's other renames](bug-waiting-rename-blocks-other-renames.md)

## Fixed bugs

### Namespace and transactions

- [An added server ignored an earlier step of the clock](bug-added-server-ignores-clock-step.md)
- [Creates mixed with `chmod` of their directory stalled it for a minute](bug-batch-with-directory-chmod-stalls.md)
- [A `chmod` without effect could keep the ctime](bug-chmod-keeps-ctime.md)
- [The waiters of one lock cost quadratic work](bug-contended-lock-times-out.md)
- [A directory rename at depth 40,000 never finished](bug-deep-directory-rename-hangs.md)
- [Each refused connection looked up the query of every waiting probe](bug-disconnect-looks-up-every-probe.md)
- [A stat of a directory with a future time stalls](bug-future-time-stat-stalls.md)
- [A handle expires early after a failover](bug-handle-expires-early-after-failover.md)
- [A handle is stale after 1,025 renames](bug-handle-stale-after-many-renames.md)
- [A listing by path failed with `ESTALE`](bug-listdir-returns-estale.md)
- [One `stat` stalled a shard and caused failovers](bug-one-stat-stalls-shard.md)
- [The scan for orphans looped in a divided slot](bug-orphan-scan-loops-in-divided-slot.md)
- [Calls that waited for a dead shard saturated a healthy server](bug-probes-flood-during-outage.md)
- [A rename circled between an old and a new server](bug-rename-livelock-during-upgrade.md)
- [An `rmdir` livelocked during a rolling upgrade](bug-rmdir-livelocks-during-upgrade.md)
- [The scan for a crashed mount's files never ended in a divided slot](bug-scan-of-divided-slot-never-ends.md)
- [Slow gathers starved the listing of a busy divided directory](bug-small-input-limit-starves-listing.md)
- [With clocks 20 ms apart, a create left a divided directory's times unchanged](bug-small-skew-hides-directory-change.md)
- [A `stat` through a symlink made a later `unlink` need the symlink's shard](bug-stat-through-symlink-blocks-unlink.md)
- [Reads through a symlink to another shard timed out](bug-stat-through-symlink-times-out.md)
- [Reads through a symlink time out while its target is written](bug-stat-through-symlink-with-writer-times-out.md)

### Moves and balancing

- [Moves of large records delay writes on slow links](bug-burst-splits-congest-slow-links.md)
- [`subtree cancel` succeeded, and the move ran to its end](bug-cancel-misses-move.md)
- [`subtree cancel` missed the queued ranges after the exporter's failover](bug-cancel-misses-queue-after-failover.md)
- [Lookups of names with one hash made a handoff arbitrarily large](bug-colliding-grants-accumulate.md)
- [A killed `subtree move` left the tree half moved](bug-killed-move-stops-halfway.md)
- [A pin of a tree with many renamed directories stalled the shards](bug-large-pin-stalls-cluster.md)
- [An importer dropped large writes to deferred entries](bug-large-write-dropped-in-move.md)
- [A move of many ranges made the merge policy stall writes](bug-many-rows-stall-writes.md)
- [Finding the ranges of a tree took quadratic time](bug-move-of-many-ranges-is-quadratic.md)
- [A move of 20,000 key ranges caused 90 failovers](bug-move-of-many-ranges-stalls-shard.md)
- [A pin did not stop a running export](bug-pin-ignores-running-export.md)
- [A pin misses later directories](bug-pin-misses-later-directories.md)
- [A pin removes another directory's pin](bug-pin-removes-other-pin.md)
- [Two pins of one path that were made during an upgrade remove each other](bug-pins-of-upgrade-remove-each-other.md)
- [Renames stayed locked after a failover undid a split](bug-rename-stuck-after-undone-spread.md)
- [`subtree move` omitted directories and reported success](bug-subtree-move-omits-directories.md)
- [An unpin fails if its path has become a symlink loop](bug-unpin-fails-for-symlink-loop.md)

### Client libraries and routing

- [A larger `Attributes` broke programs that were compiled against 0.3](bug-attributes-changed-the-abi.md)
- [Calls waited for seconds after two shards had reconnected](bug-backoff-ignores-connection-reset.md)
- [Moves used up a client's lane tokens](bug-batch-stalls-after-moves.md)
- [Connection resets used up a client's lane tokens](bug-batch-stalls-after-resets.md)
- [Large requests to an unavailable shard blocked a whole connection](bug-byte-limit-blocks-healthy-shards.md)
- [A connection attempt stalled on a dead peer, a silent address or DNS](bug-connection-attempt-stalls.md)
- [A pickled or copied Python client crashed its process](bug-copied-python-client-crashes.md)
- [`~ClusterConnection` abandoned a blocking call](bug-destructor-abandons-blocking-call.md)
- [`~ClusterConnection` abandoned `list_directory`](bug-destructor-abandons-listing.md)
- [A callback that uses its connection crashes while the destructor waits](bug-destructor-nulls-thread-before-waiting.md)
- [The close of a connection that a callback destroys races with the program's exit](bug-detached-close-races-with-exit.md)
- [`exit` freed the connection of a thread that was between two calls](bug-exit-frees-connection-of-idle-thread.md)
- [A program that exited during a library call hung](bug-exit-hangs-during-call.md)
- [`exit` in a callback aborted the process](bug-exit-in-callback-aborts.md)
- [A program that exited with an open client crashed](bug-exit-with-open-client-crashes.md)
- [Retry records of exited clients made another client time out](bug-exited-clients-fill-retry-table.md)
- [A forked child hung when it opened its own client](bug-forked-child-open-hangs.md)
- [A child still hung if threads closed clients during the fork](bug-forked-child-still-hangs.md)
- [Python executed an interrupted batch twice](bug-interrupted-batch-executes-twice.md)
- [A shard refused retransmissions right after an outage of over an hour](bug-lagging-shard-expires-retransmission.md)
- [A path that loses only large packets stalled a client](bug-large-packet-loss-stalls-client.md)
- [A batch of large requests made no progress](bug-large-requests-time-out.md)
- [A client's two map sources were in one rack](bug-map-sources-in-one-domain.md)
- [Five Python calls differed from those of `os`](bug-python-arguments-differ-from-os.md)
- [Requests timed out in the client's own queue](bug-queued-requests-time-out.md)
- [Python discarded a batch that was refused as a whole](bug-refused-batch-is-discarded.md)
- [A client keeps a relay that does not reach the destination](bug-relay-without-link-is-kept.md)
- [Replies to a relayed client were sent over its broken link](bug-relayed-reply-is-lost.md)
- [A resumed client got `ETIMEDOUT` at once](bug-resumed-client-gets-false-timeout.md)
- [`scandir` resolved its path at the first iteration](bug-scandir-resolves-path-late.md)
- [A client that did not run for two minutes reported an outage](bug-stopped-client-times-out.md)
- [Near a thread limit, opening a client never returned](bug-thread-limit-hangs-open.md)
- [Waiting listings block the other reads of their process](bug-waiting-listings-block-other-reads.md)
- [An address that accepted connections but was not the peer stayed preferred](bug-wrong-address-stays-preferred.md)

### Replication and failover

- [One broken link ended the suspension of early failovers](bug-broken-link-ends-suspension.md)
- [A joining server with a damaged directory stopped all failovers](bug-damaged-new-server-stops-failovers.md)
- [A shard had one server as two of its members](bug-duplicate-member.md)
- [A member change waited for a joining server that reached no controller](bug-joining-server-without-controllers.md)
- [A malformed log entry stopped every server that stored it](bug-malformed-log-stops-server.md)
- [A restart of a backup during a member change stopped the shard](bug-member-change-stops-shard.md)
- [A member change waited forever for a server that could not catch up](bug-member-change-stuck.md)
- [A new shard needed a salvage after the loss of one disk](bug-new-shard-needs-salvage.md)
- [After one short pause, a server that paused repeatedly kept its shards](bug-pausing-server-never-marked.md)
- [`canopy status` reported broken links in an idle cluster of 200 servers](bug-queued-handshake-counts-as-broken-link.md)
- [An unreadable block stopped every start of a server](bug-read-error-stops-recovery.md)
- [Short stalls caused series of failovers, and `degraded` for minutes](bug-repeated-false-failovers.md)
- [Repeated snapshots hid the hung disk of a joining server](bug-repeated-snapshots-hide-hung-disk.md)
- [A replaced process registered again](bug-replaced-process-registers-again.md)
- [Two replicas stayed in one failure domain after a third was added](bug-replicas-stay-in-one-domain.md)
- [A restart after a failed sync acknowledged an entry that was not on the disk](bug-restart-after-failed-sync.md)
- [`server restart` did not notice an idle hung disk](bug-restart-ignores-idle-hung-disk.md)
- [A rolling restart undid a drain](bug-restart-undoes-drain.md)
- [A shard stayed down after a restart while one link was broken](bug-restart-with-broken-link.md)
- [A server that reached no controller kept sending to a dead primary](bug-server-without-controllers-keeps-old-map.md)
- [An etcd that needs over a second for every request allowed no failover](bug-slow-etcd-allows-no-failover.md)
- [A rebuild never ended if the joining server was slower than the log](bug-slow-joining-server-blocks-rebuild.md)
- [A replica never joined over a slow link](bug-slow-link-rebuild-never-ends.md)
- [A standby controller missed the suspension of early failovers](bug-standby-ignores-suspension.md)
- [A stopped clock breaks the read lease](bug-stopped-clock-breaks-lease.md)

### Cold starts and the loss of etcd

- [No standby recorded commit positions](bug-commit-position-not-recorded.md)
- [A restart of the controllers skipped a provisional suspension](bug-controller-restart-skips-suspension.md)
- [Idle shards refused the current disks after a start on old ones](bug-current-disks-refused-after-old-disks.md)
- [A shard that started before the refusing one served from old copies](bug-early-shard-is-not-suspended.md)
- [Drained servers started an empty cluster](bug-empty-cluster-after-etcd-loss.md)
- [An empty disk among old copies, or an outage of etcd, prevented the suspension](bug-empty-disk-prevents-suspension.md)
- [After a site outage, one lost server kept its shards down](bug-lost-server-blocks-cold-start.md)
- [`rebuild-map` reported an unknown outcome after a refused connection](bug-rebuild-claims-unknown-outcome.md)
- [`rebuild-map` counted the replica of a former member](bug-rebuild-counts-former-member.md)
- [`rebuild-map` made a former member delete its kept replica](bug-rebuild-deletes-kept-replica.md)
- [A server that had never joined made `rebuild-map` demand a salvage](bug-rebuild-demands-needless-salvage.md)
- [`rebuild-map` forgot a lost disk once its server had started](bug-rebuild-forgets-lost-disk.md)
- [`rebuild-map` refused drained servers of 0.2, and its advice froze the cluster](bug-rebuild-freezes-old-servers.md)
- [Nothing used the last replica after the loss of etcd's data](bug-rebuild-ignores-last-replica.md)
- [A rebuilt map dropped the freeze of a repair](bug-rebuild-map-drops-freeze.md)
- [`rebuild-map` omitted three servers with their shards](bug-rebuild-omits-added-servers.md)
- [`rebuild-map` refuses absent drained servers beside a lost disk and a lagging member](bug-rebuild-refuses-lagging-member.md)
- [`rebuild-map` reported a failure after it had taken effect](bug-rebuild-reports-failure-after-lost-reply.md)
- [After `rebuild-map`, a returning current disk was overwritten](bug-rebuilt-map-forgets-cold-starts.md)
- [A backup of release 0.2 hid the old disks of its shard](bug-release-02-backup-hides-old-disks.md)
- [A disk with the only copy of lost writes was deleted](bug-returning-disk-is-deleted.md)
- [Stale reports suspend shards on current disks](bug-stale-reports-cause-suspension.md)
- [A suspension outlasted a restart just after a power loss](bug-stale-reports-prolong-suspension.md)
- [A stop that included etcd could record no commits](bug-stop-with-etcd-records-no-commits.md)
- [A suspension ended while the shard's members still had old disks](bug-suspension-ends-on-old-disks.md)
- [A shard with two undetected old disks discarded its returning current replica](bug-unsuspended-shard-discards-current-replica.md)

### Salvage and repair

- [A server that was absent from a salvage kept its old replica](bug-absent-server-keeps-salvaged-replica.md)
- [The drained survivor of a salvage lost later writes](bug-drained-survivor-loses-writes.md)
- [An interrupted salvage lost the trash of a recreated directory](bug-interrupted-repair-hides-trash.md)
- [After an interrupted salvage, no command said what was removed](bug-interrupted-salvage-loses-report.md)
- [The directories that a repair created had no trash](bug-lost-and-found-has-no-trash.md)
- [A cluster that had lost its session table accepted any data directory](bug-lost-session-table-accepts-any-directory.md)
- [A running mount kept attributes that a salvage had lost](bug-mount-keeps-lost-attributes-after-salvage.md)
- [One repair thawed the shards under another](bug-overlapping-repairs.md)
- [`quota list` printed a nonexistent path after a salvage](bug-quota-list-names-wrong-path-after-salvage.md)
- [`fsck --repair` that started in an outage deleted all snapshots](bug-repair-after-outage-deletes-snapshots.md)
- [A repair that started just after `rebuild-map` missed the salvage](bug-repair-after-rebuild-misses-salvage.md)
- [A repair before the upgrade of the servers left all shards frozen](bug-repair-before-server-upgrade-freezes-cluster.md)
- [An unseal after a repair did not wait for the mounts](bug-repair-ends-leases-early.md)
- [A repair freed a lock whose holder could still write](bug-repair-lock-holder-keeps-writing.md)
- [`fsck --repair` on a healthy cluster failed the requests in flight](bug-repair-of-healthy-cluster-fails-requests.md)
- [A repair expired removals early after a step of the clock](bug-repair-shortens-trash-delay.md)
- [The restore that a salvage advised loaded nothing](bug-repeated-restore-after-salvage-skips-load.md)
- [A restore that spanned a salvage reported success without most files](bug-restore-across-salvage-loses-files.md)
- [A rolled-back channel acknowledged batches that it never delivered](bug-rolled-back-channel-drops-batches.md)
- [A salvage after three malformed replicas emptied the shard](bug-salvage-discards-valid-log-prefix.md)
- [A repair removed the name of a file that survived in the trash](bug-salvage-drops-restored-file.md)
- [A salvage whose reply was lost reported that every shard serves](bug-salvage-fails-after-lost-reply.md)
- [A salvage of the root's shard invalidated the handles of client keys](bug-salvage-invalidates-handles.md)
- [A trash entry of a lost inode hid an earlier removal](bug-salvage-keeps-dangling-trash-entries.md)
- [A salvage left several trash entries for one directory, and cycles](bug-salvage-leaves-trash-cycle.md)
- [A salvage lifted the fence of a restore from one shard](bug-salvage-lifts-restore-fence.md)
- [After a salvage, a purge kept contents or erased those of another removal](bug-salvage-miscounts-removals.md)
- [A salvage reused the inode numbers of a lost repair](bug-salvage-reuses-inode-numbers.md)
- [The lock of an ended mount stayed after a salvage](bug-salvage-reuses-session-ids.md)
- [Two mounts shared a session after a salvage](bug-salvage-shared-session.md)
- [A salvage ended the snapshots and their schedule without a word](bug-salvage-silently-ends-snapshots.md)
- [A salvage stranded the trash of a renamed directory](bug-salvage-strands-renamed-directory-trash.md)
- [Removals were unreachable after a salvage lost their directory](bug-salvage-strands-surviving-trash.md)
- [A quota ended when a salvage lost a rename of its root](bug-salvage-unregisters-renamed-quota.md)
- [A second salvage made lost+found contain itself](bug-second-repair-reuses-lost-and-found-number.md)
- [A killed partial backup left a file that restored a corrupt tree](bug-unrepaired-backup-passes-verify.md)

### Memory and disk limits

- [One server in a new failure domain limited the capacity of the cluster](bug-added-domain-server-fills-up.md)
- [The default memory limit ignored a cgroup of version 1](bug-cgroup-1-limit-ignored.md)
- [A restart or a few removals filled a disk with little free space](bug-checkpoint-after-removals-fills-disk.md)
- [A checkpoint that exceeded the free space filled the disk](bug-checkpoint-exceeds-free-space.md)
- [Creates kept failing at the disk limit after all files were removed](bug-disk-limit-outlasts-removal.md)
- [A new shard of a nearly full cluster kept two members](bug-new-shard-keeps-two-members.md)
- [The only replacement server retried a replica that did not fit, without a pause](bug-only-replacement-retries-without-pause.md)
- [The path cache filled a server's memory](bug-path-cache-exhausts-memory-limit.md)
- [Removing 15% of the files from all directories freed no memory](bug-scattered-removals-free-no-memory.md)
- [An added server copied and discarded a replica that did not fit, without end](bug-small-server-rejoins-forever.md)
- [A replica that took over two thirds of the memory limit never caught up](bug-snapshot-never-fits.md)
- [Creates failed with ENOSPC while a backup received a snapshot](bug-snapshot-refuses-creates.md)
- [Overwrites kept a large replica from catching up](bug-spill-counts-overwrites.md)
- [A server paused while it loaded a spilled snapshot](bug-spill-load-pauses-server.md)
- [A snapshot that would fit the disk was not spilled](bug-spill-refused-although-it-fits.md)
- [A snapshot that did not fit was written to disk without end](bug-spill-repeats-without-backoff.md)

### Keys and confinement

- [A client key could end another key's session](bug-client-key-ends-other-session.md)
- [Commands took a directory of a snapshot for the live one](bug-command-takes-snapshot-for-live-directory.md)
- [Overlapping `key issue` commands left a key that `revoke` missed](bug-concurrent-issue-leaves-unrevocable-key.md)
- [A confined key's handle failed although its file had a link inside](bug-confined-handle-stale-after-unlink.md)
- [A constructed handle bypasses search permission](bug-constructed-handle-skips-search-permission.md)
- [A failed `key issue` left a valid key that could not be revoked](bug-failed-key-issue-leaves-key.md)
- [During an upgrade, an unconfined link made a confined key's handle stale](bug-link-displaces-first-entry-hint.md)
- [During an upgrade, the handle from a confined link can be stale](bug-old-primary-reads-one-entry-hint.md)
- [Reused addresses of drained servers counted as a rejected key](bug-reused-addresses-count-as-rejected-key.md)

### Snapshots and queries

- [A change of a damaged file made its snapshots return zeros](bug-change-fills-damaged-snapshot-with-zeros.md)
- [A mount of a deleted snapshot listed as an empty directory](bug-deleted-snapshot-mount-lists-empty.md)
- [`snapshot diff PATH` omitted changes in a renamed directory](bug-diff-omits-changes-in-renamed-directory.md)
- [A copy for a snapshot that did not fit failed all later writes](bug-failed-snapshot-copy-blocks-writes.md)
- [`fs find --delete` left matches and exited with 0 once PATH stopped resolving](bug-find-delete-hides-lost-top.md)
- [`fs find` failed for a directory that was being replaced](bug-find-fails-on-replaced-directory.md)
- [`fs rm -rf` failed where rm(1) succeeds](bug-forced-rm-fails.md)
- [`fs rm -rf` left a tree through which its argument passed](bug-forced-rm-reports-success-early.md)
- [A handoff changed the mtime of a directory in a snapshot](bug-handoff-changes-snapshot-mtime.md)
- [`fs find . --delete` on a restored copy removed the original cluster's files](bug-mount-path-deletes-in-other-cluster.md)
- [A query in a snapshot treated a settled file as being written](bug-query-counts-settled-writers.md)
- [After a restore, a new snapshot read the copy of an old one](bug-restored-snapshot-reads-old-copy.md)
- [`fs rm -r` emptied directories that had left its tree](bug-rm-empties-moved-directory.md)
- [`fs rm -r` stopped at a refused path](bug-rm-stops-at-dot.md)
- [`fs rm -r` failed through a symlink with a long target](bug-rm-through-long-symlink-fails.md)
- [While the root was sealed, a mount did not see the first snapshot](bug-sealed-root-hides-snapshots.md)
- [The scheduled snapshot after a salvage had old or unreadable contents](bug-snapshot-after-salvage-has-old-contents.md)
- [`snapshot create` failed while the root's range moved](bug-snapshot-create-fails-during-moves.md)
- [The scan of a snapshot failed at a range boundary in a deep directory](bug-snapshot-scan-fails-at-deep-boundary.md)
- [An unsettled file in a snapshot had no blocks and its old mtime](bug-unsettled-snapshot-file-has-no-blocks.md)

### Quotas

- [A confined key saw the usage of an enclosing quota](bug-confined-key-reads-outer-quota.md)
- [The new files of a crashed mount were never settled](bug-crashed-mount-escapes-quota.md)
- [Evicting the quota scanner stopped all quotas](bug-evicted-quota-scanner-stops-quotas.md)
- [A file with a hard link outside a quota escapes its byte limit](bug-hard-link-escapes-byte-quota.md)
- [An open file escapes the byte limit](bug-open-file-escapes-byte-quota.md)
- [`quota list` omitted the quotas of 0.3 just after an upgrade or restore](bug-quota-list-omits-old-quotas.md)
- [`quota list` printed `?` for a directory that release 0.1 had renamed](bug-quota-path-has-unknown-name.md)
- [A quota scan of 6,500 directories took 1.3 GB](bug-quota-scan-exhausts-server-memory.md)
- [A short outage suspended a small tree's quota for a minute](bug-quota-unenforced-after-outage.md)
- [A recount waited for its own lock](bug-recount-waits-for-own-lock.md)
- [A quota charges a truncated file's former size](bug-remote-truncation-is-charged-again.md)
- [A tree that is renamed in during a scan escapes the quota](bug-renamed-tree-escapes-quota.md)
- [statfs missed a new quota](bug-sealed-ancestor-df-ignores-quota.md)
- [A stale entry hint of release 0.2 lets an open file escape its byte limit](bug-stale-hint-hides-linked-name.md)
- [`df` of an idle mount point missed its first quota](bug-statfs-misses-first-quota.md)
- [256 unavailable quota roots stopped all other quotas](bug-unavailable-quotas-stop-other-scans.md)
- [An unsealed tree escaped its quota](bug-unsealed-tree-escapes-quota.md)
- [On XFS, a quota charged closed files up to twice their size](bug-xfs-preallocation-fills-quota.md)

### Trash

- [Churn evicted a file that another user had removed too](bug-churn-evicts-linked-file.md)
- [Churn in many trees evicted other users' removals](bug-churn-in-many-trees-evicts-others.md)
- [A step of the wall clock erased the trash](bug-clock-jump-erases-trash.md)
- [An eviction from the trash can count twice](bug-eviction-is-counted-twice.md)
- [The eviction of a removed inode was not counted, and its removal stayed listed](bug-eviction-of-inode-is-not-counted.md)
- [fsck did not check the objects of files in the trash](bug-fsck-misses-trash-objects.md)
- [A failover to release 0.2 discarded removals that upgraded servers had kept](bug-old-server-probe-discards-removals.md)
- [`rmdir` loses the removals of a trash that release 0.2 disabled](bug-old-trash-period-is-not-kept.md)
- [An owner's `trash enable` broke renames in a private directory](bug-owner-enable-breaks-member-renames.md)
- [A purge discarded removals that it could not list](bug-purge-discards-unlisted-removals.md)
- [A purge below a removed directory also purges another tree](bug-purge-follows-inner-symlink.md)
- [A purge of a listed directory also purged another tree](bug-purge-follows-symlink-of-listed-path.md)
- [A purge keeps the contents of a file whose other removal has expired](bug-purge-keeps-contents-after-expiry.md)
- [`trash purge --older-than` trusted the local clock](bug-purge-uses-client-clock.md)
- [`trash purge --within` lost older removals](bug-purge-within-loses-older-removals.md)
- [Removals were lost with their directory](bug-removed-ancestor-discards-trash.md)
- [An interrupted `trash restore --id` could not be repeated](bug-repeated-restore-by-id-fails.md)
- [A repeated `trash enable` missed renamed directories](bug-repeated-trash-enable-misses-directories.md)
- [After a restore, removals during an outage became final at `trash disable`](bug-restore-forgets-retention-bound.md)
- [A restore lost the delay of the trash's expiry](bug-restore-loses-trash-delay.md)
- [A restore merged files into a directory with another group or ACL](bug-restore-merge-widens-access.md)
- [`trash restore FILE` moved a private file into another user's directory](bug-restore-of-absent-path-skips-merge-check.md)
- [A restore silently omitted a directory that had been created again](bug-restore-omits-recreated-directory.md)
- [Churn of shared files evicted that of a third user](bug-shared-churn-evicts-third-users-file.md)
- [The trash commands found nothing below a symlink with a final slash](bug-trash-commands-ignore-symlink.md)
- [Renames fail with EXDEV during `trash enable`](bug-trash-enable-fails-concurrent-renames.md)
- [`trash list` misses the removals in a directory that is being removed](bug-trash-list-misses-removed-directory.md)
- [The upgrade erased a directory that release 0.2 had put into the trash](bug-upgrade-erases-removed-directory.md)

### Sealed trees

- [A closed writer prevents a seal while a reader remains](bug-closed-writer-blocks-seal.md)
- [In a sealed tree, an interrupted lock call kept its lock](bug-interrupted-lock-stays-in-sealed-tree.md)
- [A store to a mapping changed a sealed file after its mount had stalled](bug-mapping-changes-sealed-file.md)
- [A write that a pause of its mount interrupted changed a sealed file](bug-paused-write-changes-sealed-file.md)
- [A seal missed an open writer during another shard's outage](bug-seal-misses-writer-during-outage.md)
- [`subtree seal PATH` reported success and sealed another path](bug-seal-succeeds-for-replaced-path.md)
- [An ancestor of a sealed tree kept its old default ACL](bug-sealed-ancestor-default-acl-stale.md)
- [An open file of a sealed tree was lost after a partition](bug-sealed-open-file-lost-after-partition.md)
- [`unseal` did not cancel a `seal` that was checking the tree](bug-unseal-misses-starting-seal.md)

### The mount: file contents

- [`RWF_APPEND` in `io_submit` overwrote another append](bug-aio-append-overwrites-append.md)
- [`io_submit` ignored RWF_NOAPPEND](bug-aio-noappend-is-appended.md)
- [The mount mistakes one write of an `io_submit` for another](bug-aio-write-is-mistaken-for-another.md)
- [An append fails with EINTR without a signal](bug-append-fails-with-eintr-without-signal.md)
- [An append waited 200 ms after a truncation](bug-append-waits-for-truncation.md)
- [Before Linux 6.16, the wait for queued write-backs leaves a mapping outdated](bug-backlog-wait-outdates-mapping.md)
- [On a busy mount, each write took up to half a second](bug-busy-mount-stalls-writes.md)
- [A cached read passed the end after an append at an outdated size](bug-cached-read-passes-end-after-append.md)
- [`copy_file_range` copied old bytes, and ended before another mount's append](bug-copy-file-range-copies-old-bytes.md)
- [The partial copy of a crashed mount kept its file unwritable](bug-crashed-copy-keeps-space.md)
- [A crash during `O_TRUNC` leaves an empty file with its old size](bug-crashed-truncation-keeps-old-size.md)
- [Without passthrough, the write-back of a mapping lost bytes](bug-dirty-page-undoes-remote-write.md)
- [The write-back of an earlier store replaces a set mtime](bug-earlier-store-replaces-set-mtime.md)
- [A reader of a file without an object turned off passthrough](bug-early-reader-disables-passthrough.md)
- [The write of an expired shared holder overwrites the next writer](bug-expired-shared-holder-overwrites.md)
- [A failed io_uring or AIO write truncated the file to the mount's cached size](bug-failed-async-write-truncates-file.md)
- [Killing a writer during a copy discards another process's stores](bug-failed-copy-discards-stores.md)
- [`stat` missed the effect of a failed `fallocate`](bug-failed-fallocate-hides-size.md)
- [A failed write-back of a mapping was reported only once](bug-failed-mapping-writeback-forgotten.md)
- [A refused open truncated the file](bug-failed-open-truncates-program.md)
- [After a failed hole punch, a dirty page undid another mount's locked write](bug-failed-punch-discards-page-baseline.md)
- [With an exclusive `flock`, `msync` stored a mixture of two records](bug-flock-hides-unlocked-store.md)
- [After a hole punch, a dirty page undid another mount's locked byte](bug-hole-punch-discards-page-baseline.md)
- [A hole punch hides another mount's concurrent write in a mapping](bug-hole-punch-hides-later-write.md)
- [Before Linux 6.6, another process's lock undid a write](bug-invalidation-undoes-cached-write.md)
- [An incomplete append split the next one](bug-killed-append-splits-next-append.md)
- [A killed process cancelled a recall of mapped pages](bug-killed-fsync-cancels-recall.md)
- [A killed mount blocked the appends of others](bug-killed-mount-keeps-append-lock.md)
- [A lock on another byte made `msync` drop stores](bug-lock-drops-mapped-store.md)
- [Writes to locked files failed once `RLIMIT_SIGPENDING` was used up](bug-locked-write-needs-timer.md)
- [A store to a mapping kept the old mtime](bug-mapped-store-keeps-old-mtime.md)
- [With passthrough, a store to a mapping outlasts its lock](bug-mapping-outlasts-lock.md)
- [A merged write-back undid other mounts' writes](bug-merged-writeback-undoes-write.md)
- [After a missed recall, a stored record is mixed with the previous one](bug-missed-recall-mixes-records.md)
- [The clock of an NFS server changed mtimes](bug-nfs-clock-changes-mtime.md)
- [On NFS, a write above `wsize` showed or left zeros](bug-nfs-split-write-leaves-zeros.md)
- [A file that is opened during a takeover reads the old generation](bug-open-during-takeover-reads-old-generation.md)
- [An outage split a large append to a locked file](bug-outage-splits-append-of-locked-file.md)
- [An overwrite kept the old mtime](bug-overwrite-keeps-old-mtime-on-shared-storage.md)
- [After a partial unlock, a dirty page undid another mount's locked write](bug-partial-unlock-loses-page-baseline.md)
- [A partition split a large append](bug-partition-splits-large-append.md)
- [A partition splits an untraceable caller's append](bug-partition-splits-untraceable-append.md)
- [A partitioned mount blocked the appends of others](bug-partitioned-mount-keeps-append-lock.md)
- [A mount that paused in a merge blocked other mounts' writes](bug-paused-merge-blocks-writes.md)
- [A paused mount with a mapping delayed the first write after every open](bug-paused-mount-delays-every-open.md)
- [A paused mount delays other mounts' small appends](bug-paused-mount-delays-small-appends.md)
- [A pause of the mount split a large append](bug-paused-mount-splits-append.md)
- [A paused write landed after its lock had expired](bug-paused-write-outlasts-lock.md)
- [A write-back that waited behind another file's undid a later write](bug-queued-writeback-undoes-write.md)
- [A read during a file's first write returned zeros](bug-read-returns-zeros.md)
- [A recall ignored the failure of its locks](bug-recall-ignores-lock-error.md)
- [A refused `data-directory add` left its subdirectory behind](bug-refused-data-directory-leaves-subdirectory.md)
- [Rewriting a crashed job's file failed with ENOSPC](bug-rewrite-after-crash-lacks-space.md)
- [`RWF_APPEND` from io_uring overwrites another mount's append](bug-ring-append-overwrites-append.md)
- [An io_uring write with `RWF_NOAPPEND` is appended](bug-ring-overwrite-is-appended.md)
- [`RWF_APPEND` after a plain write overwrote another append](bug-rwf-append-overwrites-append.md)
- [`lseek(SEEK_END)` returned an outdated size during `stat` calls](bug-seek-end-outdated-during-stat.md)
- [Before Linux 6.16, a handover during a slow `fsync` loses a store](bug-slow-fsync-loses-store.md)
- [A slow write-back undoes another mount's later write](bug-slow-writeback-undoes-write.md)
- [`sendfile`, `splice` and `copy_file_range` into a file failed with ESTALE](bug-splice-at-outdated-size-gives-estale.md)
- [A lock hid another mount's truncation from `lseek(SEEK_END)`](bug-stale-size-after-remote-truncate.md)
- [The truncation of an empty file kept the old mtime](bug-stamp-file-keeps-old-mtime.md)
- [A `stat` undid the lowering of the kernel's size](bug-stat-undoes-lowered-size.md)
- [A write just after the library's `utime` kept the mtime](bug-store-after-library-utime-keeps-mtime.md)
- [A write-back after a write fills the holes of a sparse file](bug-store-after-write-fills-sparse-file.md)
- [A store to appended bytes was lost despite `msync`](bug-store-beyond-cached-size.md)
- [Without a recall, a store of the byte that a mapping shows is lost](bug-store-of-outdated-byte-is-lost.md)
- [Writes after a host's suspension succeed and are lost](bug-suspended-host-loses-writes.md)
- [A renewal could release the token that it had just acquired](bug-token-wrap-disables-recalls.md)
- [An open with `O_NONBLOCK` failed with EIO](bug-touch-fails-with-eio.md)
- [After `ftruncate`, a dirty page undid another mount's locked byte](bug-truncation-discards-page-baseline.md)
- [During concurrent truncations, a mapping misses other mounts' writes](bug-truncation-hides-remote-write.md)
- [A truncation that waited for a slow write-back let a store undo a later write](bug-truncation-wait-undoes-write.md)
- [`ftruncate` zeroed another mount's locked append](bug-truncation-zeroes-remote-append.md)
- [An open for reading disabled the library's truncation](bug-unlink-disables-library-truncate.md)
- [Before Linux 6.16, an unlock or a recall missed write-backs that the kernel had queued](bug-unlock-misses-queued-writeback.md)
- [On older kernels, an unlock overtook a running write-back](bug-unlock-overtakes-writeback.md)
- [Before Linux 6.16, an unlock or another mount's write waits for unrelated write-backs](bug-unlock-waits-for-unrelated-writebacks.md)
- [An unrelated msync prolongs the stall of an append and a truncation](bug-unrelated-msync-prolongs-stall.md)
- [An append to NFS fell back to an unsafe write](bug-unsafe-nfs-append.md)
- [A mount accepted storage on which appends can be lost](bug-unsafe-storage-accepted.md)
- [`RWF_APPEND` from an untraceable caller overwrites an append](bug-untraceable-append-flag-overwrites.md)
- [An append of many buffers was split if the mount could not read the call](bug-untraceable-append-is-split.md)
- [An untraceable append and another mount's truncation wait for each other](bug-untraceable-append-stalls-truncation.md)
- [Storage with timestamps in whole seconds hid writes from other mounts](bug-whole-seconds-hide-write.md)
- [A concurrent write-back undid a hole punch](bug-write-back-undoes-hole-punch.md)
- [A failed write-back outlived the last close](bug-writeback-error-outlives-last-close.md)
- [A write-back filled the holes of a sparse file](bug-writeback-fills-sparse-file.md)
- [A write-back to a network file system tears an aligned word](bug-writeback-tears-aligned-word.md)
- [A write-back to a network file system undoes another mount's truncation](bug-writeback-undoes-truncation.md)

### The mount: names

- [open(O_CREAT) failed with ESTALE](bug-create-fails-with-estale.md)
- [A create of an existing socket succeeded](bug-create-of-socket-succeeds.md)
- [A create that failed with ENFILE left its file](bug-failed-create-leaves-file.md)
- [After a remount, a kernel file handle opened another file](bug-file-handle-opens-other-file.md)
- [`stat` through a symlink in a nested mount returned an old mtime](bug-nested-mount-symlink-omits-directory-times.md)
- [The loser of two identical renames got EEXIST](bug-no-replace-loser-gets-eexist.md)
- [A read-only open of a replaced file failed with ESTALE](bug-open-of-replaced-file-gives-estale.md)
- [A listing had a wrong inode number for ".."](bug-parent-entry-has-wrong-inode.md)
- [A path through a symlink to a moved directory failed with ESTALE](bug-retry-repeats-failed-move.md)
- [lstat of "link/" returned an old mtime](bug-stat-omits-directory-times.md)
- [statfs and listings waited for an ancestor's shard](bug-statfs-and-listing-need-ancestor-shard.md)
- [statfs failed below 2,047 levels](bug-statfs-fails-in-deep-directory.md)
- [open(O_CREAT | O_TRUNC) failed with ESTALE](bug-sticky-truncating-create-gives-estale.md)
- [A relative symlink failed although its target was reachable](bug-symlink-fails-if-dentry-cannot-move.md)

### The mount: permissions

- [access(2) ignored root's permitted capabilities](bug-access-ignores-permitted-capabilities.md)
- [An ACL's denial was ignored at the mount's descriptor limit](bug-acl-denial-ignored-at-descriptor-limit.md)
- [An ACL's denial was ignored for a caller with over 1,024 groups](bug-acl-denial-ignored-with-many-groups.md)
- [An ACL did not grant a change to a group beyond the 1,024th](bug-acl-grant-ignored-with-many-groups.md)
- [Setting an ACL ignored `CAP_FSETID`](bug-acl-ignored-cap-fsetid.md)
- [A default mount ignored the ACLs of FIFOs and sockets](bug-acl-ignored-for-fifo-and-socket.md)
- [With `--acl restrict`, the kernel ignored an ACL's denial](bug-acl-restrict-ignores-denial.md)
- [An ACL entry for group 0 applied on a mount with a client key](bug-acl-unsquashes-group-0.md)
- [A remote chmod was ignored while the file was written](bug-chmod-ignored-while-file-is-written.md)
- [A chown kept the set-group-ID bit of a file with mode 6644](bug-chown-keeps-set-group-id.md)
- [A chown to root left a permanent writer](bug-chown-leaves-permanent-writer.md)
- [A chown ignored CAP_FOWNER and CAP_FSETID](bug-chown-set-id-ignores-capabilities.md)
- [A chown to root could still leave a writer](bug-chown-still-leaves-permanent-writer.md)
- [A stat with a client key removed set-ID bits](bug-client-key-stat-removes-set-id.md)
- [A former owner could still change the mode](bug-former-owner-keeps-fchmod.md)
- [The kernel checks former permissions after a discarded reply](bug-former-permissions-after-discarded-reply.md)
- [inotify ignored a directory's ACL](bug-inotify-ignores-acl.md)
- [A mount listed xattrs that it refused to read](bug-listed-xattr-is-unreadable.md)
- [getxattr("..") returned an outdated ACL](bug-parent-acl-is-outdated.md)
- [Load alone made a caller untraceable](bug-preempted-caller-is-untraceable.md)
- [`fs.protected_hardlinks=0` is ignored for a changed inode](bug-protected-hardlinks-setting-is-ignored.md)
- [A refused lookup broke another user's getcwd](bug-refused-lookup-breaks-getcwd.md)
- [io_uring calls failed with EACCES after their process had dropped root](bug-ring-worker-has-former-groups.md)
- [Root was not squashed in some paths with "." or ".."](bug-root-not-squashed-after-dots.md)
- [A user removed another user's file from a sticky directory](bug-sticky-directory-unlink-race.md)
- [A write ignores `CAP_FSETID` for another mount's new set-ID bit](bug-write-ignores-cap-fsetid-for-new-bit.md)

### The mount: sessions, locks and reclamation

- [In an outage, SIGABRT did not end a waiting `mkdir`](bug-abort-does-not-end-waiting-change.md)
- [A crashed mount's writers stayed in root's files while the oldest mount had a client key](bug-client-key-scanner-keeps-crashed-writer.md)
- [A file that is closed just after an expiry keeps a writer](bug-close-after-expiry-leaves-writer.md)
- [A crashed mount blocked its callers on a host without fusectl](bug-crashed-mount-blocks-without-fusectl.md)
- [The locks of a crashed mount counted toward the limit](bug-crashed-mount-exhausts-lock-limit.md)
- [A mount stalled while its session partition was divided](bug-divided-session-partition-stalls-mount.md)
- [After `client evict`, a mount's writers hang](bug-evicted-mount-hangs-writers.md)
- [A handled signal failed a waiting call](bug-handled-signal-fails-call.md)
- [Hung disks expired the session of a running mount](bug-hung-disks-expire-sessions.md)
- [A lock call failed with EINTR after its grant](bug-interrupted-lock-stays-granted.md)
- [A killed creator left a permanent writer](bug-killed-creator-leaves-writer.md)
- [A killed process kept its fcntl lock](bug-killed-process-keeps-fcntl-lock.md)
- [A lock call succeeded with a lock of an ended session](bug-lock-granted-to-expired-session.md)
- [A lock is granted although its takeover has failed](bug-lock-granted-without-fencing.md)
- [An outage ended a session with a short timeout](bug-mixed-timeouts-outage-expires-locks.md)
- [A mount hung at its descriptor limit](bug-mount-hangs-at-descriptor-limit.md)
- [A new descriptor's first `fsync` failed with the error of an expired one](bug-new-descriptor-inherits-expiry-error.md)
- [`F_OFD_GETLK` with `F_UNLCK` found no lock](bug-ofd-query-misses-own-lock.md)
- [A file that is renamed before its close needs its former shard](bug-open-rename-needs-former-shard.md)
- [An unavailable shard stops the reclamation of all files](bug-outage-stops-reclamation.md)
- [After all mounts crashed, the session partitions expired one after another](bug-partitions-expire-serially.md)
- [The removal of a file with only an `O_PATH` descriptor deleted its contents](bug-path-descriptor-loses-contents.md)
- [An `O_PATH` descriptor loses a file that is restored with its directory and removed again](bug-path-descriptor-loses-restored-file.md)
- [Mounts with read-only storage did not settle a crashed mount's file](bug-read-only-mount-keeps-crashed-writer.md)
- [A mount with read-only storage stopped all reclamation](bug-read-only-mount-stops-reclamation.md)
- [A reader kept another mount's closed writer registered](bug-reader-keeps-closed-writer.md)
- [`fchmod` of a reclaimed file gave ESTALE](bug-reclaimed-file-gives-estale.md)
- [A file that was reclaimed during a pause read as empty](bug-reclaimed-file-reads-as-empty.md)
- [fstat of a reclaimed file returned an old size](bug-reclaimed-file-reports-old-size.md)
- [A mount whose key had expired blocked writes for good, and did not name the key](bug-rejected-key-blocks-writes.md)
- [A lock that was closed while the server key had expired was never released](bug-rejected-release-leaves-lock.md)
- [A close removed the next holder's flock or OFD lock](bug-release-removes-next-flock.md)
- [A mount kept a restored file open, so its object was never reclaimed](bug-restored-file-is-never-reclaimed.md)
- [A signal failed an `O_SYNC` append that had been written](bug-signal-fails-completed-append.md)
- [A routine signal failed a waiting `mkdir`](bug-signal-fails-waiting-mkdir.md)
- [A routine signal failed a waiting write](bug-signal-fails-waiting-write.md)
- [Slow disks stopped the session clock](bug-slow-disks-stop-session-clock.md)
- [An open file on an unavailable shard stopped the settlement of others](bug-unavailable-open-file-stops-settlements.md)
- [256 closes on an unavailable shard stopped all releases](bug-unavailable-shard-blocks-releases.md)
- [One unavailable shard stopped the registration of all open files](bug-unavailable-shard-stops-registration.md)
- [A file that was unlinked just after a session's replacement gave EIO](bug-unlink-in-new-session-loses-file.md)
- [An unmount during a request ended the mount with exit code 1](bug-unmount-exits-with-error.md)
- [A mount of 0.2 again left a permanent writer after a chown to root](bug-untagged-writer-cannot-settle.md)

### Backup, restore and fsck

- [An aborted restore overwrote later files](bug-aborted-restore-overwrites-used-cluster.md)
- [A backup that release 0.2 cannot read claimed version 2](bug-backup-claims-version-2.md)
- [`backup create` replaced a file that appeared while it ran](bug-backup-replaces-existing-file.md)
- [Release 0.2 could not restore the backup of a cluster without a trash](bug-backup-without-trash-needs-version-3.md)
- [An abandoned attempt took effect after later commands](bug-delayed-freeze-stops-cluster.md)
- [`fsck` of a copy silently read the live added directories](bug-fsck-approves-incomplete-copy.md)
- [`fsck` reported `clean` although the objects of a snapshot were missing](bug-fsck-misses-snapshot-objects.md)
- [`fsck` misses a transaction that waits indefinitely](bug-fsck-misses-waiting-transaction.md)
- [A long `fsck` skipped damaged files that were renamed meanwhile](bug-fsck-skips-renamed-file.md)
- [A restore evicted a tree's trash, or overfilled one shard](bug-restore-evicts-trash.md)
- [A restore from a pipe left the cluster fenced](bug-restore-from-pipe-leaves-fence.md)
- [After a restore, the contents of a file that was empty in the backup were surplus](bug-restore-leaves-first-object-surplus.md)
- [fsck called a restored file's contents surplus](bug-restore-library-file-contents.md)
- [One lookup after `abort-restore` blocked every further restore](bug-restore-refused-after-abort.md)
- [Restored sessions did not end](bug-restored-sessions-never-end.md)
- [A second restore of a backup reused inode numbers](bug-second-restore-reuses-inode-numbers.md)
- [fsck settled against another cluster's data directory](bug-settle-accepts-foreign-directory.md)
- [`fsck --settle` changed the contents of a sealed file](bug-settle-adopts-generation-of-sealed-file.md)
- [`fsck --settle` left `st_blocks` 0 for a file with contents](bug-settle-keeps-zero-blocks.md)
- [fsck reported a sealed file as settled](bug-settle-sealed-reports-clean.md)
- [A stalled restore finished the attempt after an abort](bug-stalled-restore-finishes-after-abort.md)
- [Commands wrote an `id` into an unfinished copy of a data directory](bug-unfinished-copy-gets-id.md)
- [No tool noticed an unfinished restore](bug-unfinished-restore-not-detected.md)

### Import

- [An abandoned import made `fsck` report lost contents](bug-abandoned-import-fails-fsck.md)
- [fsck reported lost contents during an import](bug-fsck-during-import-reports-missing-objects.md)
- [An import charged a quota for blocks that only the source had](bug-import-charges-source-blocks.md)
- [An import that skipped an ACL widened access](bug-import-skipped-acl-widens-access.md)
- [Concurrent adoptions gave two files one object](bug-overlapping-adoptions-share-objects.md)
- [A stalled import deleted files from the tree that its repetition had finished](bug-repeated-import-removes-files.md)
- [A restore brought back a file that an import had omitted](bug-restore-revives-failed-import.md)
- [An import without `--adopt` finished with hard links to the source](bug-resumed-copy-keeps-adopted-links.md)
- [A repeated import finishes from another file system without birth times](bug-resumed-import-accepts-other-file-system.md)
- [A repeated import finished from an empty mount point](bug-resumed-import-accepts-unmounted-source.md)
- [A resumed import opened an unfinished nested import to all users](bug-resumed-import-exposes-nested-import.md)
- [An import that had filled one data directory could not be resumed](bug-resumed-import-keeps-full-directory.md)
- [A resumed import kept outdated links](bug-resumed-import-keeps-outdated-links.md)
- [A resumed import left partial copies](bug-resumed-import-leaves-partial-copies.md)
- [A resumed import published files without contents](bug-resumed-import-publishes-unreadable-files.md)
- [A resumed import deleted the files of a nested import](bug-resumed-import-removes-nested-import.md)
- [The repetition of an import that was killed at its end discarded users' writes](bug-resumed-import-replaces-user-writes.md)

### Commands and monitoring

- [The critical alert ignored most shards of a cluster with several per server](bug-alert-misses-further-shards.md)
- [`canopy blocked` names healthy shards, or none](bug-blocked-names-healthy-shards.md)
- [A saturated server with several shards looked two thirds idle](bug-busy-time-omits-shard-threads.md)
- [A mount that started with a closed standard descriptor could not read or write](bug-closed-standard-descriptor-breaks-mount.md)
- [`data-directory list`, `import` and `fsck` accepted storage that a mount refuses](bug-commands-accept-refused-storage.md)
- [Commands used the cluster map of a partitioned server](bug-commands-use-stale-map.md)
- [The dashboard gave wrong reports during faults](bug-dashboard-reports-wrongly.md)
- [An empty argument meant server 0 or shard 0](bug-empty-argument-means-zero.md)
- [`status` was healthy while etcd refused writes](bug-full-etcd-reported-healthy.md)
- [`status` was `healthy` while a backup lacked its whole replica](bug-healthy-during-state-transfer.md)
- [`status` was `healthy` while no server reached a controller](bug-healthy-without-reachable-controller.md)
- [A backup with a hung disk counted as current](bug-hung-disk-reported-healthy.md)
- [`status` was healthy after an interrupted `server restart`](bug-interrupted-restart-reported-healthy.md)
- [`server drain 010` drained server 8](bug-leading-zero-means-octal.md)
- [A repeated `data-directory add` recorded one path twice](bug-repeated-add-records-path-twice.md)
- [`snapshot schedule --every` read a leading zero as octal](bug-schedule-interval-is-octal.md)
- [`status` said `healthy` and `drained` while the drain could not finish](bug-stalled-drain-is-reported-drained.md)
- [`status` called a shard unavailable if its link lost large packets](bug-status-misses-lost-large-reply.md)
- [Shards with two replicas were reported as healthy](bug-two-replicas-reported-healthy.md)

### Tests

- [The test of linked inodes depended on its seed](bug-linked-inode-test-depends-on-seed.md)
- [LeakSanitizer reported a marker at a mount's exit](bug-marker-leaks-at-exit.md)
