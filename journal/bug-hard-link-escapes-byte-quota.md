# A file with a hard link outside a quota escapes its byte limit

Found by a model that tested the mount. Release 0.2 has it too.

**Symptom.** A file has one name in a tree that is at its byte limit, and one outside. Writes through the outer name succeed. After a mere `stat` of that name on the same mount,
so do writes to a descriptor of the inner one. They count toward the quota, and the overshoot has no bound.

**Cause.** For a link count above 1, `find_quota_directory` answers ENOTDIR. `QuotaGuard` then asks for the directory of the inode's last lookup on that mount, which every lookup replaces.

**Fix.** The inode lists the quotas of all its names, and the mount asks about the file, not about a directory. See [Quotas](quotas.md).

**Test.** `MountOpenFileQuotaTest.AppliesAfterLookupOfLinkOutsideTheQuota`.
