# Monitoring without slowing the servers

## Problem

Operators need the heat by path and by client, the latency, and the reason that a request waits. A server runs one event loop,
and a controller's loop performs failovers, so neither can afford per-request bookkeeping or a slow HTTP client.
The options below were compared by inspection, not by measurement.

## Heat by path and client

| Option | Verdict |
| --- | --- |
| Counters per directory and per client | Two hash lookups per request, and unbounded tables. |
| The balancer's key sample | Has no client, is off with the balancer, and a key does not name a renamed directory. |
| A separate sample of at most 512 requests per second | Chosen. One increment and one comparison per request. |

The stride follows the previous second's count. When a burst fills the sample, one of each pair is dropped and the stride doubles,
so the sample stays uniform. Offsets within a stride are random, because a fixed one aliases with periodic requests.
The reader, not the server, aggregates the samples into hierarchical heavy hitters.

## Latency

A timestamp per request costs two clock reads. All replies of a turn are released together, so the histogram gets one value per turn,
weighted by its reply count. That omits the time spent blocked, which `canopy blocked` reports from one clock read per request that waits.

## HTTP

The first draft used cpp-httplib, which the etcd client already links. Its server queues accepted connections without a bound,
and version 0.11 has no setting for the total size of the headers. An unauthenticated port must not be able to exhaust a server's
descriptors or memory. CivetWeb, which Debian's prometheus-cpp depends on, bounds both.

The dashboard is an ordinary administration client on the controller's HTTP threads. Adding the samples to the servers' reports was
rejected: that would put them on the failover connection, even with no page open.

## Wrong guesses

- A failover was first recognized as "the old primary is marked down". A paused server is replaced after 400 ms but marked down after
  2 s, so it would have shown as a handover. The planner now counts failovers in the shard's entry.
- Stopping an export does not cancel a move, because `subtree move` polls by repeating its request. The request now has an id, which the
  durable history records as cancelled.
- Closing an evicted mount's session at once would release its locks while its lease still lets it write file contents. Eviction
  refuses the renewals instead, and the session expires.

## Stale and unknown data on the dashboard

A trial with paused and killed processes found that the page told failure from success only when a request ended. A paused controller left `healthy` in
full color for the 15 s of the timeout, and a table without rows said "None" although no shard had answered.

| Fault | Choice | Rejected |
| --- | --- | --- |
| Old data looks current | A timer compares the report's age with 2.6 s, on both the monotonic and the wall clock, since the first stops during sleep. | A short request timeout: a report takes 2 s while a server is silent, and would never arrive. |
| A selection is lost each second | The table freezes, and says so. | Patching cells in place: rows are sorted by rate, so the selected text would change under the cursor. |
| A renamed directory has no name | A rename stores the name in the directory's inode, which it rewrites anyway. | Listing the parent, as `getcwd` does: a million entries per poll. |
| A blocked request is several rows, none older than 6 s | Rows are grouped by request id, and an expiring attempt passes its start on. | A map of transactions in flight: it would cost every cross-shard operation. |

## From CivetWeb to libmicrohttpd

Debian's CivetWeb has no IPv6, and parses a host name that starts with a digit as a port; either stopped the server with a wrong cause. A review proposed cpp-httplib, which would have brought back
the unbounded queue and headers above. libmicrohttpd bounds the connections (32) and the memory of each (16 KiB), and accepts a socket that Asio has bound, so the error is the kernel's own.

## Thresholds in 0.4

`top` lists 20 of over 64 servers. The dashboard shows `unknown` once its last report is 2.6 s old. Its map has the 12 hottest ranges of each of the 256 busiest shards, and over 128 servers appear as a grid, above 48 that are down or the busiest.
HTTP runs on four threads per address, accepts requests of at most 16 KiB, and closes a connection that sends none in 2 s.
