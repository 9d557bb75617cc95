# Placing replicas by predicted usage

## Problem

Models that cut the power of one of three racks found two faults. The planner counted replicas, and knew only each server's present capacity level.

- A rack of four returned with three servers. Those could not hold twelve shards at three replicas each, so three shards kept two replicas in another rack for good.
  `canopy status` said `healthy`, and that rack's outage stopped them. The limit of three came from [the fix of an overloaded small domain](bug-added-domain-server-fills-up.md).
- With servers at 61 to 69% of their memory, each was below 80% when the rebuilds started, and several got two replicas at once. Creates failed with ENOSPC.

From reading: for each shard that lacked a domain, each destination counted the servers of its domain again, which is cubic.

## Options (reasoned, not measured)

| Option | Why not, or why |
| --- | --- |
| Always separate the domains | The only server of a new rack gets a replica of every shard, with their memory and their write load. |
| Rebuild one replica per server at a time | The last one still fills it. |
| Rebuild nothing while a whole domain is down | A rack can be lost for good. |
| **Predict the destination's usage** | Chosen. Reports carry each server's usage and each shard's size. |

## Rules

| Move | The destination's predicted usage | Its replicas |
| --- | --- | --- |
| Replaces a lost or drained member, returns, or evens out the counts | Below 90% | |
| Gives the shard another domain | Below 80% | At most six; three if its domain cannot separate all shards with six |
| Relieves a server at 90% with over three replicas, into a shared domain | Below 80% | Two fewer than the source |

The gap between 80 and 90% keeps the last two moves from undoing each other. A rebuild may go up to 90%, because it restores redundancy: with 80%, a cluster at 61% would not rebuild
after the loss of a single server. The price is that one above 68% no longer does, whereas it used to up to 75%, and then had no room for new files.

A replica's size is the lower of two estimates: 1.25 times its keys and values, and its share of its primary's usage. The first ignores prefix compression, and the second includes logs and buffers.
A join that still overflows is cancelled as before.

The destinations are sorted once per plan, by domain and replica count, and a shard takes the first that fits in each domain.

## Limit

A domain with a replica of every shard needs a third of the cluster's memory and write capacity. If it has less, some shards share a domain, and `canopy status` names them.

## Tests

`RackTest`, `ReplicaPlacementTest`.
