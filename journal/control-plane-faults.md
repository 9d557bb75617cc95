# Old disks, a taken id, full disks, and outages in the middle of a change

Each of these was found by operating a cluster as an administrator would. Options without numbers were rejected on paper.

## Three old disks

After all data directories were replaced by copies from two restarts earlier, the cluster was `healthy` without the later files.

- Comparing the logs' epoch with the map's does not work: an epoch that never served leaves no trace in any log.
- Recording each epoch that has served catches copies of a stopped cluster, but not a snapshot of running machines.
- Chosen: the map records a committed position. Reports carry it without causing a report or a plan. It is written with the first commit of
  an epoch, with any other change of the entry, and once a minute. The epoch that follows a restart thus has the position that the
  controller heard at most 500 ms before.

A shorter period would narrow the window in which the controllers restart too, but each write is a version in etcd's history.

Surprise: in the first tests the idle shards served from the old disks, rightly, and entered a new epoch. Putting the current disks
back then made those shards refuse.

## A copied `server.toml`

The process that started last took the id, and the running one exited. Two processes with one id replace each other's connection to a
controller, so the disconnect that normally means "dead" proves nothing here.

- Refusing an empty disk at a new address would forbid replacing a machine.
- Letting the copy wait would keep both connections flapping, and hand it the id at the holder's next restart.
- Chosen: a new process waits while a primary hears the holder and, at a new address, until the holder has been silent for 2 s. It exits
  if the holder still reports 500 ms later. It opens no connection to a server before it is registered; that would cause a failover.

## Member changes use both majorities

The epoch in which a joining replica first votes waited for a second etcd write. Controllers that died in that window stopped a shard
for 20.9 s, and a joining server that died in it stopped the shard for good.

That epoch now commits on a majority of the old members and one of the new, so either set can be sealed and it serves at once. The
same argument lets a controller take the vote away without a new epoch. A new epoch was the first plan, but a candidate needs two
replicas that have caught up, where a primary needs one backup of any kind. Spin passes with 2.1 million states for four servers, and
fails `read_is_current` without the second majority.

A second window remained: a controller that dies after sending the new epoch to only the backups. Servers now fetch the map from a
peer that shows a later epoch.

## Losing a server with etcd's leader

A follower forwards a request to the dead leader and drops it, so each attempt cost the controller's timeout of 1 s, after an election of
1 to 2 s. The dedicated etcd now has an election timeout of 250 ms, and a request is repeated at the next member after 100 ms and then every
50 ms. A repeated swap that finds its own value counts as a success. The two were not measured separately.

Time of one `chmod` command from the fault, in ms. Three servers and three etcd members on one machine with an unrelated load average of
about 65, the old and the new build in alternating series, so the figures are rough:

| Both processes get | Before | After |
| --- | --- | --- |
| SIGKILL | 1,574, 1,656, 1,280, 1,091, 1,156 | 404, 336, 424, 312, 347 |
| SIGSTOP | 2,413, 2,611, 1,257, 1,663, 1,596 | 508, 463, 476, 465, 422 |

A timeout below 250 ms would gain little after silence, whose detection takes 400 ms, and risks elections that a slow disk never finishes.

The first version opened a connection for each repetition. In an emulated machine etcd then did nothing but handshakes that timed out, and
the cluster never started. Each member now gets one handshake at a time, and a single member gets no repetition.

A read that looks stale is confirmed by a swap that cannot succeed, which goes through etcd's log.

## Full disks

A write that finds no space now waits, which to replication is a stalled disk. That alone would also block reads, behind the first
uncommitted entry, so a shard refuses changes as soon as no majority has 4 MiB free. The refusal is not logged, so only a first attempt
gets `ENOSPC`; a retransmission waits. A failed sync still stops the process, because the kernel may have dropped the pages.

`status` once said `healthy`, and the next create failed with `ENOSPC`. Each server had reported its own measurement, but a primary enforces
the level in its backups' last replies, which is up to a heartbeat older. The primary now reports the level that it enforces. Replying at once
to a change of level would only have shortened that window.

## Revocations, evictions and competing moves

- Revoked keys are in a file on each server. Shard state would have needed a running shard before the map could be rebuilt.
- Evictions travel with the first handoff to each importer, and the owner checks forwarded requests. In the cluster map they would have
  needed etcd, and up to 32 KiB in every update to every client.
- Failing each move whose export was replaced can fail all of them, since shards see the commands in different orders. A move's id now
  exceeds all that the shards know, and the highest id wins everywhere.

Mistake: a test started daemons through `ClusterLayout`, which runs the current program. That was the test program, so each daemon ran
the whole suite again.
