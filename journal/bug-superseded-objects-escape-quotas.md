# Superseded objects count in no quota (open)

Found by a model that compared the manual with the known issues.

**Symptom.** In a tree with a trash, a takeover keeps the file's former object for the retention period. Neither the byte limit nor `--trash-bytes` covers it, so the tree can take more space than both permit.

**Cause.** Quotas sum the sizes in inodes. Only the data directory has the size of a superseded object.

**Proposed fix.** Record that size at the takeover, and charge it to the trash.

**Test.** `SupersededObjectQuotaTest.TrashByteLimitCoversASupersededObject`, which is expected to fail.
