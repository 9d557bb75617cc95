# Cold starts: a barrier instead of suspensions

## The problem

A shard whose three disks are old copies passes its own seal. If it commits, the current disks become the older ones. Release 0.3 *suspended* such shards when a neighbour refused its disks, and guessed that from
asynchronous reports, with timeouts of 2 and 10 s. After six patches it had three open misses and two open false alarms, and took O(N²) per plan in a full restart. A model that reviewed the design
also found that a returning current disk was deleted, and [that the channels hid the loss](bug-rolled-back-channel-drops-batches.md). One that ran a site outage found that a server which never returned kept its shards down, whatever the operator did.

## The barrier

The candidate knows that it is cold, because no promise is from a replica that has caught up. It stops there, the map stores that it waits, and a controller admits it. The [manual](../docs/replication.md#cold-start) has the rules.
Two stored facts replace the guesses:

- Only a shard that waits in its current epoch can be refused. It cannot commit, so no report can be older than its recorded commit. That was the false alarm.
- A report counts only if it has seen the last registration and the last arrival. That replaces both timeouts.

| Question | Options | Choice |
| --- | --- | --- |
| What must a shard show? | The review: its complete seal. Then one dead server of 200 stops all 200 shards. Or the reports of two intact replicas, which intersect every majority. | Two replicas: one dead server stops three shards. |
| Who ends a refusal? | The review: an administrator's command. But the manual of 0.3 says only to put back the directories and start. Or a fingerprint of each disk, which cannot tell an idle current disk from its copy. Or a restart of each refused server. | The restart. A mark in the server's entry ends with its registration. |
| How do channels testify? | The review: compare both sequence numbers of every pair. That is N² values per plan or N² messages, and needs the candidate's state at the end of its log, which is not applied yet. Or each batch and acknowledgement carries a committed log position. | Positions. They merge by maximum into the commit that the controller already tracks, so a plan is O(N). Servers send only those beyond the map's, and only while a shard waits. |
| Does `drained` mean absent? | Yes: then one old disk beside a slow, draining server loses a write, within the fault model. | No. The command declares it separately, if the server is silent and a shard of it is down. |

The cost is two more map versions per cold start, and that two missing servers of one shard hold every cold shard until an operator acts. A channel's record grows by about 10 bytes, and is written once more when acknowledged batches are erased.

Not built: positions in replies to clients, which would cost every reply, and the inode number of the `identity` file, which misses block snapshots and refuses a directory that was only moved.

## Witnesses outside the shard

Only the controllers' memory had the commits of the last minute, so a crash of the controllers, or a stop of etcd before them, hid a rollback of one shard although all other disks were current.

| Option | Result |
| --- | --- |
| A controller writes a file when etcd does not answer | It has no data directory, and a crash writes nothing |
| Two replicas of a neighbouring shard lack a commit that its third has | One old disk and a lagging one look the same, and must recover without an operator |
| The primary sends its position to two servers outside the shard every 500 ms (chosen) | At most 4 messages/s per shard. The record waits for the next frame, so a busy server has no more syncs, and an idle one has two per second |

Such records alone cause no checkpoint, so they would fill an idle log; a catalog per segment truncates it. A joining server that kept running was an unused witness too: the members' restart made it discard its replica. A removed replica now leaves its commit as such a record.

## Returning disks

Comparing logs finds a divergence only while the primary retains the entries; otherwise a snapshot silently replaced the replica, and a former member deleted it without any comparison. So the admission records
in the map where the log continued, and a disk checks its own commit against that.

My first design missed that a disk did not know the commit of its last entry, because only the next entry records it. One lost create therefore looked like an uncommitted tail. A commit record now
rides in the next frame, or in the empty one that an idle log writes anyway, so it costs no sync.

The replica stays in place. Moving it to other files would restore the redundancy, but no command could read those, whereas a salvage can continue from it.

## Creation and logged members

No state distinguishes an installation from the loss of etcd's data and of the initial disks, so `canopy cluster create` says which it is. `cluster up` calls it while a marker file from its first run exists.

Each replica logs the members and the pending change in its catalog. A joining server votes only once a majority has logged the change, so a seal quorum of the last logged set proves that no later set exists, and `rebuild-map` needs no guess.
Waiting instead for the marker on a majority of the old members, as Raft does, would block a change that today survives the loss of two of them.

## Checks

`spec/cold_start.pml` finds a counterexample for each of six removed safeguards. It checks no liveness; the simulations do. About a quarter of the ordinary random seeds now end with a cold start under load, on old disks or without one server. Every random workload can also restart all servers on old disks amid its other faults.
With the barrier always open and no commit records, 7 of 100 seeds fail. In the simulator, 200 servers restart with five map versions, and three servers with six.
