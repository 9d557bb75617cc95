# While the root was sealed, a mount did not see the first snapshot

Found by a model that tested the features together.

**Symptom.** A mount that had looked up `.snapshots` before the first `snapshot create` kept answering ENOENT, until the unseal or 10 minutes without use.

**Cause.** The mount caches each absent name of a sealed directory. `.snapshots` is the only name that appears without a change of its directory.

**Fix.** The absence of that name in the cluster's root is not cached, so each such lookup costs a request.

**Test.** `MountSnapshotTest.FirstSnapshotAppearsInSealedRoot`.
