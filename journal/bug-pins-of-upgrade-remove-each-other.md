# Two pins of one path that were made during an upgrade remove each other (open)

Found by a model that tested the fix of [pins that remove each other](bug-pin-removes-other-pin.md).

**Symptom.** While a server of 0.2 ran, `/current` was pinned, renamed to `/previous`, made again and pinned. Repeating that pin, also after the upgrade, removed the
pin of `/previous`. Before that, `unpin /previous` reported no pin. Pinning `/previous` again restores it.

**Cause.** 0.2 refuses `Pin::placement`, so the rows of both pins have only the same path, like those of one pin whose directory contains a renamed one.

These designs were rejected on paper:

| Design | Why not |
| --- | --- |
| Refuse the second pin during an upgrade | A script that works with 0.2 would fail. |
| Store it under another spelling of the path | `subtree list` would show that spelling for good, and a move that copies pins to a server of 0.2 drops their placements too. |

**Test.** `SubtreeCommandTest.RepeatedPinKeepsAnotherPinWithItsPathFromAnUpgrade`, which is expected to fail.
