# `trash restore FILE` moved a private file into another user's directory

Found by a model that tested the fixes of `rm` and the trash.

**Symptom.** Another user created a directory or a symlink under the name of a removed directory of mode 0700. Root's restore of a file put it there.

**Cause.** The restore of the ancestors ignored EEXIST.

**Fix.** An existing ancestor must pass the [check of a merge](bug-restore-merge-widens-access.md). The command stops at the first ancestor that fails.

**Test.** `TrashTest.RestoreOfFileRefusesAncestorWithWiderAccess`.
