# A rename to an unavailable shard blocks its source directory (open)

Found by a model that recorded histories under faults.

**Symptom.** After one rename to a shard that had been down for seconds, `stat` and listings of the source directory timed out for every client.

**Cause.** The transaction locked its source and left, without asking whether the destination answers.

**Fix.** Before its first lock, a transaction checks that the next shard has sent a channel message within 5 s, or within 1 s if a batch for it is overdue. Such a message
follows a commit, so a primary without a majority sends none. Otherwise the transaction waits without locks for the answer to a `ChannelQuery`, which 0.2 also gives.
A failed connection to the shard's primary ends that time at once, which covers the crash of a process.

A transaction that leaves within those seconds of a power loss, pause or partition still blocks its source, as does one that already holds locks when it needs a third shard. No fix exists for one that has left:
the destination may have decided it and replied, so the source can neither undo it nor show the old name. A query before every transaction would only shorten the interval, since the shard can fail just after its answer.

**Cost.** The first transaction to a shard after 5 s of silence or a failed connection takes one more round trip.

**Tests.** `OutageIsolationTest.RenameToTheShardDoesNotBlockItsSourceDirectory` and `RenameAtTheStartOfTheOutageDoesNotBlockItsSourceDirectory`. `RenameJustAfterAPowerLossDoesNotBlockItsSourceDirectory` is expected to fail.
