# After a missed recall, a stored record is mixed with the previous one (open)

Found by a model that tested the mount.

**Symptom.** A mapping without passthrough shows `1999`. Another mount writes `2222` without an effective [recall](mount-page-writeback.md#limits). The program stores `1005` and calls `msync`, and the file holds `2005`.
Release 0.2 wrote `1005`, along with the outdated rest of the page.

**Cause.** The first byte equals its baseline, so it does not count as a store.

A recall also times out if its holder has lost its lease in a partition: the write-back of a dirty page waits for the lease, and the invalidation does not reach the later pages. No test has that trigger.

**Why it is open.** A program that stores only `005` at offset 1 leaves the same page, baseline and object, and for it `2005` is right. The kernel reports nothing else, so no write-back can serve both.
Writing the whole page brings back [the loss of other mounts' writes](bug-dirty-page-undoes-remote-write.md). Failing the `msync` whenever the object differs from the baseline breaks writers of disjoint bytes.

Programs that lock the record are not affected, because a granted lock drops the outdated pages. With `fcntl` locks and with `flock`, none of 240 records was mixed, against a mount with passthrough and mounts of 0.2.

**Tests.** `MountPageWritebackTest.RecordIsStoredWholeAfterWriteWithoutRecall` expects the failure.
