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

## The limits in 0.4

A connection's key is updated after 2^23 records. A server logs at most 20 causes of closed connections per minute for clients and 20 for servers, and then the number that it suppressed.

| input | limit | beyond it |
| --- | --- | --- |
| Message from a client | 256 KiB | Refused as soon as its header arrives. |
| Message from a server | 64 MiB | The same. Servers send each other larger ones in fragments. |
| TCP connect; TLS handshake; hello | 1 s; 10 s; 10 s | The attempt fails. |
| Replies that a client has not read | 1 MiB; 64 MiB | Its requests stay unread; it is disconnected. |
| The same for all clients together | 128 MiB | Those with the longest queues are disconnected. |
| Output queued for a server | 256 MiB per traffic class | The connection is reset. |
| Sent data that the peer's host does not accept | 5 s | The connection is reset. |
| Connections | 3/4 of the hard `RLIMIT_NOFILE`; 13/16 for a key with fewer than 4 | New clients get "too many connections"; servers are still admitted. |
| Subscriptions to pushed hints, per shard | 4,096 per client process; 32,768 in all | They are ignored, and those caches learn from replies. |
| Concurrent handshakes | 1/8 of that limit | Connections wait in the kernel's backlog. |

A server reads its clients in round-robin order, and pauses them all only while its disk or its backups are 64 MiB
behind. The library keeps at most 32,768 requests outstanding. Each shard also refuses, at once and without effect, the
requests below; the library repeats them after 4 to 250 ms, until its timeout.

| use by one client process | limit | refused requests |
| --- | --- | --- |
| Requests that wait for a lock, another shard or a [later turn](../docs/architecture.md#bounded-turns) | 64 MiB; none more while all clients' exceed 256 MiB | All of that process |
| Replies not yet sent | 2 MiB; one large reply while 16 MiB await a commit, none while 32 MiB do | Its `readdir`, `getxattr` and `listxattr` |
| Concurrent listings that span shards | 64; beyond 32, those that need a silent shard wait for it | Further such listings |
| Path walks of over 128 steps | 4,096 steps per turn of the event loop | All of that process |
| New [retry records](../docs/architecture.md#exactly-once-retries) | A token bucket of 262,144 that refills in 11 minutes; of 64 once the shard has 4 Mi. A record that moves to another shard returns its token. | Its mutations on new lanes; the library moves them to its admitted lanes |
| Changes that another shard has not acknowledged, from all clients | 32 MiB per shard | Mutations that must visit that shard |
