# `quota list` omitted the quotas of 0.3 just after an upgrade or restore

Fixed before the release of 0.4. `Release03DataTest.BackupKeepsEveryFeature` failed once on an overloaded machine, with an empty listing.

**Problem.** A listing scanned the ledgers. A quota of 0.2 or 0.3 has none until a shard has found their registry, adopted the quota, and its root has
reported to the ledger. Until then the listing succeeded without it. That takes milliseconds, or as long as one of those shards is unavailable. The limits were enforced throughout.

**Fix.** The first page of a listing is the old registry. The shard erases that only after a `GetQuota` on each root, whose answer proves that the ledger has the root.
The client drops a root that is in two pages. An uncounted quota is listed as `recounting`.

**Test.** `StoredBackupTest.ListsTheQuotasOfRelease03WhileTheyAreAdopted` lists without a pause from the end of a restore. It failed at its first listing.
The cluster test now also waits for the recount before it compares the usage, and for the link migration before it purges.
