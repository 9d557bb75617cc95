# `subtree cancel` succeeded, and the move ran to its end

Found by a model that tested the fixes of the core. Not in a release.

**Symptom.** A move of 5,000 small ranges exited with 0 after a cancellation, which itself took 29 s.

**Cause.** A move counted as cancelled only if one of its exports was running at that instant. The command also sampled the whole cluster for each range.

**Fix.** Each shard learns of a move before its search, and marks it as cancelled whether or not an export runs. A cancellation that contains the moved directory
stops all of its [queued](bug-killed-move-stops-halfway.md) ranges. The command sends its calls for the other ranges together.

**Limits.** The mark is in memory. If every shard fails over between a cancellation that stopped no export and the command's next call, the move goes on.
A command that is still checking its ranges fails even if all of them have moved.

**Tests.** `ManyRangesMoveTest.CancellationFailsTheCommand` and `CancellationDuringTheSearchFailsTheCommand`, `ExportQueueTest`.
