# After a missed recall, a stored record is mixed with the previous one

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount.

**Symptom.** A mapping without passthrough shows `1999`. Another mount writes `2222` without an effective [recall](mount-page-writeback.md#limits). The program stores `1005` and calls `msync`, and the file holds `2005`.
Release 0.2 wrote `1005`, along with the outdated rest of the page.

**Cause.** The first byte equals its baseline, so it does not count as a store.

A recall also times out if its holder has lost its lease in a partition: the write-back of a dirty page waits for the lease, and the invalidation does not reach the later pages.
And no recall starts if a mount is killed between a change and its recall. The change is then unacknowledged, but reads show it, and mappings do not until the next `open` or lock.

**Why it is open.** A program that stores only `005` at offset 1 leaves the same page, baseline and object, and for it `2005` is right. The kernel reports nothing else, so no write-back can serve both.
Writing the whole page brings back [the loss of other mounts' writes](bug-dirty-page-undoes-remote-write.md). Failing the `msync` whenever the object differs from the baseline breaks writers of disjoint bytes.

Neither of the last two triggers has a small fix. These were considered, and not built:

- A recall that waits for a partitioned mount would stall the others for the whole partition. A write-back without a lease could change a sealed file.
- Dropping the pages after a blocked one takes a thread per dirty page, because each notification blocks at the first. A page that is read again before the change would need another round.
- A killed mount leaves no lock behind. So each change would have to leave a record in the data directory, or each holder would have to poll its objects.

Programs that lock the record are not affected, because a granted lock drops the outdated pages. With `fcntl` locks and with `flock`, none of 240 records was mixed, against a mount with passthrough and mounts of 0.2.

**Tests.** `MountPageWritebackTest.RecordIsStoredWholeAfterWriteWithoutRecall`, `ProxiedMountPartitionTest.MappingShowsRemoteStoreAfterItsDirtyPage` and `MountPageRecallTest.StoreFollowsUnrecalledChangeOfKilledMount` expect the failure.
