# Colliding names block another user's create (open)

Found by a model that reviewed the limits on a client's work.

**Symptom.** In a shared directory, one user creates 16 names with the hash of another name. Creating that name then fails with ENOSPC. That user could also have taken the name itself.

**Cause.** The name hash has no secret, and a page or a handoff never divides names with equal hashes, so their number is limited.

**Attempt, reverted.** A user who owned none of the colliding names could exceed the limit, up to 64. The blocked create then succeeded. But the entry of a separate inode names no owner, so
a user who retained or linked each file passed the limit too, and could fill the higher one.

Reading those inodes would only raise the number of uids needed, and a client key can state any uid. A keyed hash changes every stored key. No limit would protect the name, because whoever can create
the colliding names can create the name itself.

**Tests.** `NameCollisionTest.OtherUsersNamesDoNotBlockCreate`, which is expected to fail; `LimitCountsTheNamesOfSeparateInodes`.
