# The waiters of one lock cost quadratic work

Found by a model that tested the namespace.

**Symptom.** One batch renamed 10,000 hard links of a file on another shard. 8,133 calls timed out, and the shard failed over four times.

**Cause.** Each unlock resumed every waiter, and all but one waited again: 499,500 waits for 1,000 callers, in seven of thirteen kinds of call. A
rename also read the inode before its destination, and so locked it for a round trip.

**Fix.** `WriterQueues` resumes the writers of a key one by one. Readers and lock holders all still run at each unlock, the latter because wait-die
needs it. A resumed writer may leave or expire, so a timer admits more while the key stays unlocked. 1,000 callers now wait at most 4,629 times.

The rename of a file with a separate inode reads its destination first. That adds a hop if the source and the inode are on one shard and the
destination is on another.

Writes that lock one record across shards remain serial. In the simulator, 20,000 `link` calls through one name whose inode is on another shard take
90 s, and as many `chmod` calls 51 s.

**Test.** `ContentionTest`. All its cases also passed once with 20,000 callers.
