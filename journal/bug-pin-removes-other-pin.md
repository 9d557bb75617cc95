# A pin removes another directory's pin

Found by a model that tested the namespace.

**Symptom.** `subtree pin /current`, after the pinned `/current` had been renamed and made again, removed the earlier pin. A `pin` or `unpin` of a directory
that had been renamed into a pinned tree removed the pin of that tree.

**Cause.** The rows of a pin were identified by the path that the operator had given.

**Fix.** `Pin` also stores the directory's placement, and the commands select by that. `unpin` falls back to the pinned path only if the directory that is now
there has no pin. A pin of 0.2 belongs to a directory at which one of its ranges begins, unless its path leads to another such directory.
A server of 0.2 refuses the new field, so during an upgrade the command stores the pin without it. Such a pin is ambiguous, until it is repeated,
if its directory has been renamed and also contains a directory that was renamed into it. [Two such pins of one path](bug-pins-of-upgrade-remove-each-other.md) remain an open bug.

**Tests.** `SubtreeCommandTest.PinOfAReusedNameKeepsTheEarlierPin`, `PinAndUnpinOfARenamedInDirectoryKeepTheEnclosingPin`, `UnpinSelectsOneOfTwoPinsWithTheSamePath`,
`IdentifiesTheDirectoryOfAPinOfRelease02`.
