# `fs rm -r` emptied directories that had left its tree

Found by a model that tested the clients.

**Symptom.** A job renamed `/scratch/runN` to `/keep/runN` during `fs rm -r /scratch`. The command emptied each of them, including files created after the rename, and exited with 0.
`fs find` listed such files under the old path.

**Cause.** The walker looked up the handles of up to 1,024 directories long before it read them, and a handle follows a rename.

**Fix.** The walker works in rounds. Before each, it looks up the directories of the round's requests and their ancestors by name, compares the inode numbers, and skips what has moved.
Requests by a path from the top would need no lookups, but would follow a symlink that replaces a directory. Beyond 32 levels, ancestors are verified in every second, fourth, ... round,
which keeps a deep tree from costing quadratic time. The requests of the current round can still reach a directory that has just moved, as with rm(1).
`fs du` is unchanged: it destroys nothing, and its result is documented as not atomic.

**Cost.** One lookup per directory and round, and two round trips per 1,024 requests instead of a continuous pipeline.

**Tests.** `TreeWalkerTest`.
