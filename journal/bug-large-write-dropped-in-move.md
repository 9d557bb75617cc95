# An importer dropped large writes to deferred entries

Found by a model that checked recorded histories.

**Symptom.** During a burst's move, calls that set an xattr of 32 KiB took 1 s, which is the client's reply timeout.

**Cause.** The limit on held requests multiplied the number of all held messages by the size of the new one, so 128 small ones excluded it. It was then dropped without a reply.

**Fix.** `KeyRouter` counts the held bytes, for both uses of that limit. Beyond it, a request for a missing slot is refused with `kOverLimit`, and its client repeats it after a short backoff.

**Test.** `DeferredEntryTest.AnswersEachLargeRequestForAMissingSlot`.
