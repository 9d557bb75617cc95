# 256 closes on an unavailable shard stopped all releases

Found by a model that tested the clients. On a serving shard, a `flock` outlived its close, and without passthrough no program could be executed.

**Cause.** The mount answered RELEASE only after its calls to the cluster. The kernel allows 256 unanswered background requests, which include readahead and write-back.

**Fix.** A release that has waited for 50 ms replies, and then continues. Replying at once would let closes outrun a healthy cluster without bound.

**Cost.** Each such release keeps a thread. Only 4,096 reply early, so that half of the mount's threads remain for other calls.

**Test.** `MountShardOutageTest.ReleasesOtherLocks`.
