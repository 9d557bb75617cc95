# A restore silently omitted a directory that had been created again

Found by a model that tested the policies.

**Symptom.** After `rm -r results`, a job created the directory again. `trash restore` exited with 0 and restored none of the 20 files.

**Cause.** Entries were restored only into the inode from which they were removed.

**Fix.** For an existing directory, the restore works by path: level by level, each missing name gets its last removal from any directory that had the parent's path.
It reports a tree instead if the existing inode is no directory, or has another owner or a wider mode, which would expose the files.
An absent path still gets only its last version, so the repetition of an interrupted restore can bring back more than the first run would have: also the names of earlier directories with the same path.

**Tests.** `TrashTest.RestoresIntoRecreatedDirectories` and `RestoreReportsTreeThatWouldGetWiderAccess`. `SeparatesDirectoriesWithTheSameName` expected a refusal for an equal mode, and now uses a wider one.
