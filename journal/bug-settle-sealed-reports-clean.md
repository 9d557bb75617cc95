# fsck reported a sealed file as settled

Found by a model that tested the operator's tools.

**Symptom.** `fsck --settle` printed `settled` and `clean` for a sealed file whose size it had not changed.

**Cause.** The servers store no settlement of a sealed file, and fsck assumed that they had.

**Fix.** fsck reports `mismatched_object`, with the advice to unseal the tree. Changing the size would contradict the mounts' caches.

**Test.** `ObjectCheckTest.ReportsSealedFileThatItCannotSettle`.
