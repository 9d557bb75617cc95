# Client retransmission and routing

## Problem

A request can be lost at any server on its forwarding path, and the client sees only its own connection. The write outage after a kill must
stay under 200 ms, which asks for short timeouts. An overloaded server answers late, which asks for long ones, or the retries add to the overload.

## Options

Only the chosen options were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Reply timeout | One short timeout: duplicates every request at the onset of a burst. One long timeout: a forward to a dead primary costs 1 s. | 1 s, but at most the time since the last epoch change and at least 25 ms. This is exponential backoff with no state per request, and it ends by itself after a second. |
| Timers | A heap: an insertion and a removal for every request. | A scan of the lanes every 100 ms, and earlier when an attempt is due. |
| Retiring a lane | New lane numbers: replies need a hash lookup. | The lane number stays an array index, and the lane gets a new random client id. |
| Source of the cluster map | Every connected server: each change is sent once per connection. One source: a paused server cannot report its own failover. | One source, and a second once a request has waited for 100 ms. |
| Hint below a renamed directory | Inferring the ancestor's placement from the hint: wrong after `mv /work/t /results/t`, so the hints for `/results` would alternate. | A hint applies only to its own path and below. |

A wrong first version: a listing with attributes dropped an entry whose inode had gone by the time of its stat. A replacing rename removes
the inode while the name exists throughout, so the entry now stays, without attributes.

## Measurements

Rough: a shared 32-core machine at a load average of about 20.

- `client_core_benchmark`, CPU per request and reply, three runs: 667, 819 and 753 ns with one logical client; 926, 654 and 933 ns with 20,000.
- Longest write of 8 blocking writers on 4 servers, three runs each. Four writers kept their caches; four had a cold cache for every write.

| Fault of the owner | Warm cache | Cold cache |
| --- | --- | --- |
| SIGKILL | 60, 32, 34 ms | 79, 49, 53 ms |
| SIGSTOP | 427, 418, 430 ms | 441, 435, 429 ms |

Later, the client began to infer the ancestor's placement after all: one hint then corrects a whole renamed tree, instead of one directory. The
alternation described above remains possible, and costs one [anchor correction](burst-latency.md#ancestors-renamed-under-writers) each time. It was not measured.

## The delays in 0.4

| Event | Next attempt |
| --- | --- |
| The target shard has a new primary, a shard reports that it had passed the request to a replaced primary, or the server has corrected the key | At once |
| The connection fails, the server is not the primary, or the client is over a [limit](../docs/security.md#limits) | After 4 ms, growing to 250 ms |
| A first attempt of a mutation is refused because its shard does not serve | When the client has checked its predicted key, at most after 100 ms |
| Another shard fails over, and the attempt is over 1 s old, or is a read that its server may have answered as a backup | After 25 ms |
| Another shard fails over, and the attempt is any other read | After 100 ms |
| No reply otherwise | After 1 s or twice the last request's latency, growing to 4 s |

The delay after a refusal or without a reply is at least 10 µs per outstanding request, which paces the backlog after an outage.
A request is not repeated while its server is still answering earlier ones.
