# `rmdir` loses the removals of a trash that release 0.2 disabled

**Fixed in 0.4** by [the trash on link records](trash-links.md). The emptiness check of `rmdir` also looks for trash entries, and the test passes. The rest describes release 0.3.

A limit of [an earlier fix](bug-removed-ancestor-discards-trash.md), found by the model that wrote it.

**Symptom.** After 0.2 has disabled or shortened a trash, an `rmdir` makes the earlier removals in that directory unreachable before they expire. It was so in 0.2 too, and ends one period after the upgrade.

**Cause.** 0.2 recorded in the directory no expiry of those removals.

**Not fixed;** no code was tried. Each `rmdir`, also outside a trash, would have to probe all segments of its directory for trash entries, and would not learn their expiry.
To avoid the loss, run `trash enable` with the former period and then `trash disable` again, which records it.

**Test.** `TrashUpgradeTest.RmdirKeepsRemovalsOfATrashThatTheOldReleaseDisabled`, which is expected to fail.
