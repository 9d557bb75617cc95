# `find` and `du` omit or repeat an entry that is renamed meanwhile (open)

Found by a model that compared the manual with the known issues.

**Symptom.** A file that moves from an unread directory into a read one is not reported. One that moves the other way is reported and counted twice.

**Cause.** A query reads the live tree in many steps, and no step sees a change behind it. A walk of a local file system has the same limit.

**Proposed fix.** None for the live tree, short of a snapshot per query. A query of a path in `/.snapshots` is exact.

**Tests.** `ConcurrentQueryTest.FindReportsAFileThatMovesIntoAReadDirectory` and `FindReportsAFileThatLeavesAReadDirectoryOnce`, which are expected to fail.
