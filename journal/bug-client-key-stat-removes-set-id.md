# A stat with a client key removed set-ID bits

Found by a model that tested the mount. Root wrote a file of mode 6755, and a `stat` on a mount with a client key changed it to 755.

**Cause.** A settlement without a write of its own has no user. The server took that for root, squashed it, and removed the bits for nobody.

**Fix.** Only a settlement that reports a write removes bits for its own user. The registered writers cover the rest, also after a `chmod` during another mount's writes:
every `stat` on a mount settles first, so only the library can see such a bit, until the next settlement.

**Test.** `DefaultMountAuthorizationTest.StatWithClientKeyKeepsSetIdBitsAfterWriteOfRoot`, and `WriteRemovesSetIdBitsThatAnotherMountHasSetSinceTheOpen` for the opposite fault.
