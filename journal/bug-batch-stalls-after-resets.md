# Connection resets used up a client's lane tokens

Found by a model that tested the core.

**Symptom.** After a reset during each of nine batches of 32,000 creates, a batch took 47 to 80 s on a healthy cluster.

**Cause.** A lane with an unanswered attempt is retired, because that attempt may still arrive and must find its retry record. So a reset costs one token per outstanding mutation.
With an empty bucket, a refused retransmission cannot move to an admitted lane either, since its first attempt may have executed.

**Fix.** The client counts its retired lanes per shard, and so knows the level of the bucket. Once about a quarter is gone, it limits its outstanding mutations on that shard to a quarter of what remains,
and at least 257, which the shard refills in 0.65 s. The others wait in the queue of that shard's large requests.
The last of 14 such batches then took 2.1 s.

Reusing such a lane would be unsafe: its next request can replace the record and then move it to another shard with its own anchor, after which the late attempt executes again.

A model that tested this fix found that renames which waited for an unavailable shard filled the limit, and blocked the process's other writes on their source shard for the whole outage.
Now the requests of a queue that has had no result for 3 s become exempt from the limit. That also happened during an interruption of the client's own link, so repeated ones of over 3 s still emptied the bucket. The exemption now waits for the answer to a time probe, which no shard holds.
Per-client sequence numbers were thus not needed.

**Cost.** A process that has lost over 65,536 writes to one shard within 11 minutes has fewer in flight there. Those that wait for another shard can delay the others by about 3 s.

**Tests.** `KnownRequestStreamLimitTest`, whose client has the same reduced limit as its servers.
