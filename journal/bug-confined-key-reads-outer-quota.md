# A confined key saw the usage of an enclosing quota

Found by a model that tested suspicions from a reading of the code. `quota get /` showed the bytes and files of other tenants.

**Cause.** The search for the nearest quota did not stop at the key's subtree.

**Fix.** A quota above the subtree yields ENODATA. It is still enforced.

**Test.** `ConfinementTest.SeesOnlyTheQuotasOfItsSubtree`.
