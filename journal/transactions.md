# Transactions: one driver, re-execution, and what is volatile

These choices were reasoned; the simulator and the models in `spec/` check them.

## Re-execution instead of per-operation state machines

Rename can touch two entries, two inodes and four forwarding keys on up to four shards. Rather than a
protocol per operation, an operation is a function that is run again from its start whenever a read
cannot be answered. The driver sees only "locked", "remote" or "needs a grant". Blocking is an error
value, not an exception, because it happens on every cross-shard operation.

## The decider replies

The starting design had the source apply its redo and then reply: three serial commits. The decider's
commit already makes the operation durable and the source's lock hides the gap, so the decider replies:
two commits. The lane's next request can then overtake the `Completion`, which is why that message is
ignored unless its sequence still matches.

Three designs were built (commit 44ddc3b, removed in c3c606b) and alternated on one cluster of 8 servers. The low
load is 140 renames between two shards at 200/s, open loop. The pipelined load is `bench peak rename-file` for
one second, with 4,096 requests outstanding. Three values are three runs.

| Serial commits | Median at low load, ms | Pipelined, thousand renames/s | CPU µs per rename |
| --- | --- | --- | --- |
| Three: the source replies after it has applied its half | 2.80, 3.09, 3.18 | 129, 120, 134 | 38, 39, 40 |
| **Two: the decider replies** | 2.16, 2.37, 2.26 | 217, 174, 197 | 33, 39, 37 |
| One: messages leave before their sender's commit | 1.92, 1.76, 1.78 | 221, 256, 231 | 38, 34, 37 |

The last row is an upper bound and not crash-safe: a source that fails before its commit forgets a file that the
destination has inserted. A safe version must keep the destination's write provisional until it learns of the source's
commit, with a lock, one more log record and a recovery protocol. That would cost CPU to gain at most 0.5 ms
and a fifth of the closed-loop rate, so two commits stay.

The first prototype (ee23e6d) showed three commits as faster than two. Its relayed reply counted as a request, and
so bypassed output commit.

## Grants need no channel

A release says "this shard will never use a grant with a ticket up to T". That is true forever, so it
can be lost, repeated or reordered, and needs no lock attempt number. Grant requests, revocations and
probes are therefore plain messages with a retransmit timer, and cost no outbox record. Left alone: the
sharer entries of a primary that failed over stay until the record is next written or evicted. They are
bounded by records times shards and cost one extra revocation.

## Validating optimistic reads without versions

Considered: per-range version counters that migrate; a hashed array of modification sequence numbers
(false failures whenever a range moves). Chosen: compare a digest of the values read before the probe.
Every write changes a timestamp inside the record, so equal values imply no change, and nothing has to
migrate. The hashed array is still used, for the path cache, where a false failure costs only a walk.

## Probes and starvation

A directory under constant cross-shard renames always has some locked name, so "wait until the interval
has no lock" starves `stat` and `readdir`. A probe waits only for the locks that it found on arrival,
and reports the first later one; a long listing ends its page there.

## Retry records per lane

One record per request costs a put and an erase on three replicas, plus an acknowledgement that must
find the anchor's owner. One record per lane is overwritten in place by the next request. It is safe
because a request sent once has no duplicate, and a lane that retransmitted is retired. The table is not
ordered by anchor, so a migration scans it once and keeps an index only for its own ranges.

## Waiting transactions do not migrate in the handoff

They are in a shard-local table. An export wakes the waiters of its range; each finds its key remote and
follows it through the channel, behind the handoff. The import needs no code for them.

## Handles without sessions

The starting design kept a forwarding record until every session had renewed. Here it expires after two
minutes of logical time, and `kRetainHandle` makes the inode separate for a caller that needs a handle
for longer. An expired handle yields ESTALE and never another file, since inode numbers are not reused.

## Codec

Messages are decoded into reused buffers or views, and records are about 28 bytes, where a tag per field
would add a quarter. The codec is one header; Protocol Buffers was not measured.
