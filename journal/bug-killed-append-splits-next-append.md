# An incomplete append split the next one

Found by a model that tested the clients.

**Symptom.** After a process was killed inside a large append, another mount wrote into the next large append of that description (2 to 12 of 20).

**Cause.** The byte count of the earlier call remained, so a part of the next one passed for its last. An unreadable buffer had the same effect.

**Fix.** The count starts again when the thread or the arguments differ. There is no cost. A thread that repeats an incomplete call with identical arguments is still not told apart.

**Test.** `MountAppendTest.LargeAppendAfterAnIncompleteOneIsAtomic`.
