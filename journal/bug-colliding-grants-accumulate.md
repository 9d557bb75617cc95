# Lookups of names with one hash made a handoff arbitrarily large

Found by a model that read the code.

**Symptom.** Each lookup through an absent name of another shard left a sharer set there. No range boundary separates names with one 64-bit hash, and any user can construct them.

**Cause.** The limit of 16 such names counted only entries and locks.

**Fix.** Once one hash has over 64 sharer sets, the owner revokes those of absent names 200 ms later. What remains is the lookups of that time, and those of an unavailable shard.

**Test.** `NameCollisionTest.GrantsOfAbsentNamesDoNotAccumulateInOneHandoff`.
