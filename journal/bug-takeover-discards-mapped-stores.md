# A takeover discards the former holder's mapped stores (open)

Found by a model that compared the manual with the known issues.

**Symptom.** A mount with a dirty mapped page is partitioned beyond its session timeout, and another mount writes the file. The stores are lost, and the next `msync` fails with EIO. None had been confirmed as saved.

**Cause.** The kernel writes back whole pages, which would overwrite the new holder's bytes.

**Proposed fix.** None is safe: a late write-back of only the changed bytes could still undo a later write. The stores survive if no other mount has taken the file over.

**Tests.** `MountPartitionTest.LostStoreFailsOneSyncOfEachOpenDescription` requires the error, and `StoreSurvivesAnExpiryWithoutTakeover` the other case.
