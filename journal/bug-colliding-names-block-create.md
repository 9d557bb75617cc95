# Colliding names block another user's create (open)

Found by a model that reviewed the limits on a client's work.

**Symptom.** In a shared directory, one user creates 16 names with the hash of another name. Creating that name then fails with ENOSPC. That user could also have taken the name itself.

**Cause.** The name hash has no secret, and a page or a handoff never divides names with equal hashes, so their number is limited.

**Fix.** None; no code was tried. A keyed hash changes every stored key, and clients need the key to predict anchors. A higher limit only needs more names.
A limit per owner would have to read the inodes of hard links on other shards, and would no longer bound a page.

**Test.** `NameCollisionTest.OtherUsersNamesDoNotBlockCreate`, which is expected to fail.
