# Two pins of one path that were made during an upgrade remove each other

Found by a model that tested the fix of [pins that remove each other](bug-pin-removes-other-pin.md).

**Symptom.** While a server of 0.2 ran, `/current` was pinned, renamed to `/previous`, made again and pinned. Repeating that pin, also after the upgrade, removed the
pin of `/previous`. Before that, `unpin /previous` reported no pin. Pinning `/previous` again restores it.

**Cause.** 0.2 refuses `Pin::placement`, so the rows of both pins have only the same path, like those of one pin whose directory contains a renamed one.

**Fix.** If a server refuses the placement and another directory's pin has the same path, the command appends the placement to the stored path. Every reader of pins removes it again.
The command of 0.2 shows that suffix, and cannot remove such a pin.

**Test.** `SubtreeCommandTest.RepeatedPinKeepsAnotherPinWithItsPathFromAnUpgrade`.
