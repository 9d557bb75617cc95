# Confinement, revocation and client limits

## Confinement

A handle is an inode number and a record key, both predictable, and a client may send any. The options below were
compared on paper; only the last was built.

- **Compare the key's prefix with the subtree's placement.** Free, but wrong: a renamed directory keeps its placement,
  so one that has left would stay reachable and one that has entered would not be.
- **Sign handles.** Stops constructed handles, but a signature still holds after the inode has left. It also needs a
  secret on all servers.
- **Store a parent in every file.** Costs every create about 40 bytes, and a file with hard links has several parents.
- **Prove membership at each use.** A directory has a chain of parents, which rename already walks through grants. A
  file's handle carries the directory and name under which it was found, and the server reads that entry. These reads
  belong to the transaction and to the path cache's stamp, so a rename out of the subtree needs no code of its own.

The entry in a handle is outdated after a rename. A confined rename or link therefore leaves the new name in the inode
as a hint, which is verified in the same way. Unconfined requests write no hint; they pay one byte per request and a few
branches.

The mount's calls on sessions and orphans are cluster-wide, and every mount can read the whole data directory, so
confined keys are refused there instead of being confined in part.

## Revocation

The cluster map holds only the ids of revoked keys. A registry of all keys in the map would be sent to every client at
each failover. A revocation file on each machine would need its own distribution.

## Limits

Reading the request path showed five ways in which one client could stop a server. The sizes are computed, not measured.

| Cause | Effect | Now |
| --- | --- | --- |
| One 17 KiB read holds 300 listings of 500 KiB | 150 MiB of output in a turn, which paused all clients | Reply backlog per client |
| 200,000 requests waiting for an unavailable shard | All clients paused until it returned | Waiting bytes per client |
| Mutations that travel to an unavailable shard | Unbounded outbox; they did not count as waiting | Outbox limit |
| A new lane for each mutation | One retry record each, for 11 minutes | New records per client |
| 40 symlinks of 1,600 components | 64,000 reads per request, 300 requests in a turn | Steps per client and turn |

The limit on steps per turn was not enough: its test failed in an unoptimized build, where a single walk outlasted the
400 ms failure timeout. Long targets now count as several of the 40 symlinks, which cuts the longest walk through
symlinks from 82,000 components to about 5,000. A cap on reads would have made the result depend on the path cache.

Queueing such requests in the server would need memory and would be duplicated by retransmissions, so they are refused.
Not reading the socket does not help either, because a request can arrive through any other server. A refused first
attempt is sent again as a first attempt: as a retransmission it would retire its lane, and a client at the lane limit
would then need a new record for every mutation.
