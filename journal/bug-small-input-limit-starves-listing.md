# Slow gathers starved the listing of a busy divided directory

Found by `canopy_simulator --features --recovery --several-shards --seed 6600` at release 0.4, and on real processes by a model that tested the core.

**Symptom.** With syncs of 500 ms, a `readdir` of a divided directory with 80 changes per second never returned, while the cluster was healthy. In the seed, a limit of 500 bytes of held input made each gather take 3 to 6 s, with the same effect.

**Cause.** A listing locks the directory after 12 unequal gathers. Its task expired 5 s after its first wait, although it was advancing, and each retransmission counted from 0 again.

**Wrong guess.** The first analysis of the seed blamed retransmitted probes, and proposed to repeat only the missing ones. `send_probes` already did that.

**Fix.** Each completed gather restarts the task's expiry. The real listing then took 11 s, and that change alone makes the seed pass on 0.4.

A single gather of over 5 s still expires. So does the other volatile progress of a task, such as its count of lost grants; no failure of those has been seen.

**Test.** `BusyListingTest.FinishesWhileCommitsAreSlow`.
