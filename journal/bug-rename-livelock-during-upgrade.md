# A rename circled between an old and a new server

Found by a model that ran a rolling upgrade from 0.2. No release had this bug.

**Symptom.** With one server upgraded, the rename of a hard-linked file never finished, kept its lock, and made two shards log 500 entries a second.

**Cause.** The fix for [contended locks](bug-contended-lock-times-out.md) made a rename read its destination before its inode, and 0.2 reads them in the
other order. Each server left for the other's record before it had read its own, so neither hop added a lock.

**Fix.** A rename leaves early for its destination only while it has yet to lock its source. Among new servers, its route is unchanged.

**Test.** `tests/upgrade/two_builds_test.sh` with the program of 0.2, which CI lacks. It failed in 3 of 3 runs without the fix, and in none with it.
