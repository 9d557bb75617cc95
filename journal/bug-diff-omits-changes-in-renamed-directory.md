# `snapshot diff PATH` omitted changes in a renamed directory

Found by a model that followed the testers' leads.

**Symptom.** With the directory's new path as `PATH`, the diff lacked the removals in it; with the old path, the creations and modifications.

**Cause.** A lost name has a path of the old snapshot and a gained one a path of the new, and each was compared with `PATH` as it was.

**Fix.** `select_changes` also translates each path through the innermost renamed ancestor, which the diff itself lists, so it reads nothing more.

**Test.** `QueryCommandsTest.DiffSelectsChangesInRenamedDirectoryByBothPaths`.
