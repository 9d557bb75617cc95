# A file that is closed just after an expiry keeps a writer

Found by a model that tested the mount.

**Symptom.** About one in 200 files that were closed while their mount registered them in a new session kept a writer. It blocked a seal, hid the file from `find --older-than`, and kept it in its quota after a removal.

**Cause.** The periodic step decided to resume the capability, and waited for the file's lock. The close released everything first, and the step then registered a new writer, which nothing released.

**Fix.** The step only resumes a capability that the file still has once it holds that lock. An open count around the step, or a flag that the last close sets, would have missed the close of the last writable descriptor while a reader remains.

**Test.** `CapabilityTest.CloseThatOvertakesAResumptionLeavesNoWriter`.
