# A stale entry hint of release 0.2 lets an open file escape its byte limit

Found by a model that tested the upgrade.

**Symptom.** On release 0.2, a confined key links a file and removes that link. After the upgrade, another client links the open file into a quota and removes its first name. The mount then wrote 18 MiB under a limit of 1 MiB, in 2 of 2 runs.

**Cause.** Release 0.2 keeps the hint of the removed link. The new link [appends its hint](bug-link-displaces-first-entry-hint.md), and `find_quota_directory` reads only the first, which is stale.

**Fix.** Entry hints are gone, and the inode lists the quotas of its names. See [Quotas](quotas.md).

**Test.** `MountOpenFileQuotaTest.AppliesAfterAnotherMountRelinksTheFile` has the trigger, without the hint.
