# An unpin fails if its path has become a symlink loop

Found by a model that tested the fix of [pins that remove each other](bug-pin-removes-other-pin.md). No release had this bug.

**Symptom.** A pinned directory was replaced by a symlink loop. `subtree unpin` failed with ELOOP, and the pin remained.

**Cause.** The command resolves the path first, and fell back to the pin's stored path only after ENOENT or ENOTDIR.

**Fix.** It also does so after ELOOP and ENAMETOOLONG.

**Test.** `SubtreeCommandTest.UnpinRemovesThePinOfAPathThatNoLongerResolves`.
