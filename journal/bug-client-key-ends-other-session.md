# A client key could end another key's session

Found by a model that read the trust model.

**Symptom.** Any unconfined client key could close another mount's session, renew it with a timeout of 1 ms or a false acknowledgement, or remove its locks, registrations, writers and holds of sealed trees.

**Cause.** No server knew which key had sent a call, or which key had opened a session.

**Fix.** The entry server adds a 24-bit tag of the sender's key to the request, also through a relay. For a client key, a call on the state of another tag fails with EPERM.

- A further record in each partition of the session table has the tag of each session. It changes only when a session opens.
- A mount puts its tag in the high bits of each `open_id`. So a lock call reads no further record, and the inode needs no new field, which a server of 0.2 would refuse to read.
- Another key's writer or hold can be removed only after its session has ended.

**Limits.** A session or mount of 0.2 has no tag, and a server of 0.2 drops it; those calls behave as before. Two keys have the same tag with a probability of 2^-24. Administrator keys are not restricted.

**Cost.** One byte per request, up to 9 bytes per registration, and one record per partition. With a client key, the release of a sealed tree needs the shard of the mount's session.

**Tests.** `ClientKeyTest.CannotEndTheSessionOfAnotherKey`, and the two tests that end in `UntilItsSessionEnds`.
