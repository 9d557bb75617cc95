# Salvage: serving after two disks of a shard are lost

With six servers, deleting the data of two left one shard down for good, although a third server held its replica. `backup create`
then timed out, so the five healthy shards could not be saved either. Options without numbers were rejected on paper.

## What a rolled-back shard breaks

Serving from the survivor takes one map change: it becomes the only member, and the others rejoin by the usual member change. The work
is in what follows, because the other shards remember writes that this one has forgotten:

- Its receive sequences are behind what the senders have trimmed, and its send sequences repeat, so channels stall or drop messages.
- It owns ranges that it had exported, and not those that it had imported.
- It has forgotten grants, so other shards would keep stale copies for ever.
- It would allocate inode numbers again, and those name the objects that hold file contents.

So the survivor must not serve before the repair, as a first reading of "serve, then run fsck" suggests. It would give wrong answers.

## Options

| Option | Against it |
| --- | --- |
| Export all replicas and restore into a new cluster | New keys and configuration on every host. Kept for the healthy shards only, as `--skip-shards`. |
| Repair while the shards serve | Each repair would need locks, grants and channels, which are what is broken. |
| Resume the channels and let the shards deliver what is in flight | A message after a gap violates the invariants that the receiver asserts. |
| Chosen: freeze all shards, and edit their records from the command | The whole cluster stops for two scans. |

A frozen primary runs no shard logic, so it accepts any state, and a new primary rebuilds everything else from records anyway. The
freeze is in the cluster map, so it survives the command, failovers and restarts. It ends with a new epoch, because transaction ids
and grant tickets are unique only within one run of a shard in an epoch.

## The order makes it restartable

Records in flight are written first, the range maps next, and the outboxes and locks are erased last. A range map is written from its
last row, because a stored row extends to the next one: in ascending order, an interruption would leave a claim with the new
generation on the rest of the key space. Redo is applied only where the owner holds its lock; an old shard's parked unlock would
otherwise overwrite a later value.

Counters skip instead of being reconstructed: 2^32 inode numbers, channel sequences and session ids, 2^20 generations, and an hour of
logical time. The last one expires every earlier request, which is what allows dropping the retry table.

`RandomSalvageTest` rolls a shard back by 1 to 200 operations during renames, links and moves, interrupts the repair at a random
request, restarts a server, repairs again, and requires a clean fsck before and after more operations. 1,499 seeds passed; the
test suite runs 16.

## Not done

`rebuild-map` still refuses a shard with one intact replica, so losing etcd's data and two disks together needs a backup.

## Source files

| Step | Files in `src/` |
| --- | --- |
| Choosing the survivor; the freeze in the cluster map | `controller/salvage_planner.cc` |
| One repair's exclusive use of the shards | `client/admin/repair_freeze.cc` |
| A frozen shard, which only dumps and changes records | `shard/repair_service.cc` |
| Ownership, channels and counters | `client/admin/repair.cc`, `client/admin/protocol_state.cc` |
| The tree | `client/admin/tree_repair.cc` |

After a salvage, the inode counters skip at least 2³² values.
