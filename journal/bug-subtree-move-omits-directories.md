# `subtree move` omitted directories and reported success

Found by a model that tested the namespace.

**Symptom.** Of 1,000 directories that had been renamed into a subtree, 128 moved. `pin`, `owner` and `list` used the same scan.

**Cause.** A round of the record scan ended after 32 steps, and dropped the queries that were left.

**Fix.** They go to the next round.

**Test.** `SubtreeCommandTest.MoveIncludesHundredsOfDirectoriesThatWereRenamedIntoTheSubtree`.
