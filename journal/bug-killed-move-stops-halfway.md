# A killed `subtree move` left the tree half moved

Found by a model that tested the fixes of the core. Not in a release.

**Symptom.** The tree had 5,000 directories that were renamed into it. After the command was killed, it kept two owners.

**Cause.** The command sent 64 ranges at a time, so no server knew the later ones. It also started the tree's own range before it had found the others.

**Fix.** The command finds all ranges first, and sends them at once in `QueueMove` calls. A shard logs each as an ordinary export, but runs at most 128 per importer.
The balancer leaves the queued ranges alone. At that rate, 20,000 ranges made the importer slow, because each handoff searched all of its holds; it now searches the last 256.

**Cost.** The search, which reads every entry, no longer overlaps the move, and a move takes one more round trip. Neither was timed. A shard that still runs 0.2
refuses `QueueMove`, and gets 64 ranges at a time as before.

**Tests.** `ManyRangesMoveTest.ContinuesWithoutTheCommand`, `ExportQueueTest`.
