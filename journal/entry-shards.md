# Entry shards

## Problem

On separate machines, [no client machine got a reply](where-the-time-goes.md) for the first 35 to 290 ms of a burst.

All figures here are **simulated**: 64 `tunneled` servers, 936 client processes on 78 machines, 400,000 operations/s, and `--slow-owner`. They are the median and the worst of the trials, in ms,
over the first 300 to 500 ms of the burst. Nothing was run on separate machines.

The timeline of a trial with a first reply after 158 ms showed the cause. The owner passes 37,000 packets/s, of which its background takes two thirds, and the burst brings 77,000.
It detected the burst after 11 ms, when its queue already held 22 ms. Its hints waited in that queue, so the clients sent it 43 ms of the burst, and the queue grew to 73 ms.
The split then passed the queue three more times: the log entry out, its acknowledgement in, and the handoffs out.

So a stall of q ms at the start delays the clients' knowledge by about 4q, and the queue reaches 1.7 times that. Faster detection cannot help, since the first request already waits for q.

## Design

No client can see a burst, but each of its requests is that client's first write to the owner for a while. Such a write goes to one of 32 fixed shards, which forward in batches
and learn of the split in one hop. The number is fixed because 1,000 entry shards would each forward a single request.

- **Only on a slow network.** The kernel's minimum round trip of the connection decides. The latency of replies would also rise on a saturated machine, where forwards make matters worse.
- **By shard, not by directory,** as an earlier prototype had it. A busy client then never uses an entry shard, and no path is hashed.
- **A pushed range is exempt.** Otherwise a burst into many directories would keep its extra hop.
- **A timeout of 150 ms.** The first version made a write wait 324 ms for the failover of an idle entry shard, which its test found.

