# `trash purge --within` lost older removals

Found by a model that tested the policies.

**Symptom.** A file was removed, and later its directory. A purge that selected only the directory made the file unreachable.

**Cause.** The scan dropped unselected entries, so the directory looked empty.

**Fix.** The scan marks a removed directory of which it omits an entry, and the purge keeps it and its ancestors. The check is in the command, so the command of release 0.2 still has the bug.

**Test.** `TrashTest.PurgeKeepsDirectoryOfOlderRemoval`.
