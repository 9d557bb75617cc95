# A partition split a large append

Found by a model that tested the clients.

**Symptom.** When the lease of a mount ended during appends of 16 MiB, a byte of another mount landed inside a record (12 of 16 files).

**Cause.** The next part waited for the lease, and the retained lock on the object expired after 10 s.

**Fix.** The lease and the quota are checked before the first part, and the lease again after the last. The writer stays registered in between, which can cost
a commit after the close, and one call can pass a quota by its length. A file with locks still waits before each part, because its write must not outlast them.

**Test.** `FileContentsTest.OnlyFirstPartOfAnAppendWaitsForTheLease`.

**Since 0.4.** `OnlyFirstPartOfAnAppendWaitsForTheLease` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
