# A confined key's handle failed although its file had a link inside

Found by a model that tested the core.

**Symptom.** After a rename, a temporary link and its removal, all by one confined key, the file's handle yielded `ESTALE`.

**Cause.** A handle is proven to be inside by its own name or by the inode's entry hint. Each link overwrote the one hint, and an unlink left it dangling. The handle from `link` named the source.

**Fix.** An inode has up to eight hints: a confined link adds both names, a rename replaces one, and an unlink erases one. Each is tried. The handle from `link` names the new entry.

A model that tested this found that a restore from the trash did not bring back the hint that the unlink had erased. A restore now adds one.

**Cost.** Larger inodes for files that a confined key has linked, or that were restored. The format is unchanged; 0.2 reads only the first hint.

**Fixed** for every name by [link records](link-records.md), which replaced the hints.

**Tests.** `ConfinedHandleTest`, `RandomConfinedHandleTest`.
