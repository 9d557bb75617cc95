# A directory rename at depth 40,000 never finished

Found by a model that tested the tree policies.

**Symptom.** No answer came in 90 s, while the servers used as much CPU time.

**Cause.** The cycle check reads every ancestor. Each missing grant ends the run, which starts again at the first ancestor, so the work is quadratic.

**Fix.** The walk fails with `ENAMETOOLONG` after 4,096 ancestors, twice what a path can name. The same walk checks the handles of a confined key and
finds the top of a sealed tree. Deeper trees can still be read, and removed, by a key that is not confined. Continuing a walk across runs would leave
its last run unbounded.

**Test.** `WalkBoundsTest.RefusesRenameOfDirectoryBeyondDepth4096`.
