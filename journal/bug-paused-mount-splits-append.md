# A pause of the mount split a large append

Found by a model that tested the mount. A mount was stopped for 11 s during appends of 16 MiB. Another mount's byte landed inside a record, as in 0.2.

**Cause.** The 10 s for which the object's lock awaits the next part included the pause, so the lock ended before the queued part took it over.

**Fix.** The wait has ten steps, and a pause uses up only one. With a pause of 11 s, 8 of 16 files had a split record before, and none afterwards; for an untraceable caller, 6 and none.
If the lock still expires, [the call ends early](bug-outage-splits-append-of-locked-file.md).

**Cost.** The appends of other mounts to that file wait for the whole pause, as they already did if it began inside a part.

**Test.** `MountAppendTest.LongPauseOfTheMountDoesNotSplitAppend`.
