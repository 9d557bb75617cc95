# `snapshot create` failed while the root's range moved

Found by a model that followed up leads.

**Symptom.** During repeated moves of `/`, about 1% of the calls failed with "the pause of the mounts has ended early", on a healthy cluster.

**Cause.** The catalog's former owner continued its attempt beside the new owner's. Each one's pause superseded the other's, and three such failures ended the snapshot.

**Fix.** A shard abandons its attempt when it loses the catalog. Its last call can still arrive, and its cut has used up the number, so an attempt that ends for either reason counts toward a separate limit of 16.
Such an attempt has waited for no timeout.

**Test.** `SnapshotMoveTest.SucceedsWhileTheCatalogMovesRepeatedly`.
