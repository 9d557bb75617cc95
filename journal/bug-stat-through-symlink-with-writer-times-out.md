# Reads through a symlink time out while its target is written

Found by a model that tested the fixes of the core and the clients.

**Symptom.** While one client touched the target in a loop, about 15,000 of 20,000 concurrent `stat` calls timed out.

**Cause.** After six revocations a reader takes exclusive locks. Each such lock revokes the grant again, so all readers become serial.

**Fix.** A read whose grant of the target has not lasted moves to the target without locks, and reads the symlink through a brief grant. A server of 0.2 sends such a read back,
so each move counts as one of the three failures after which a read takes locks. Revalidating a chain of probes was rejected, because that fails at every write too.

**Test.** `ContendedSymlinkTargetTest.ReadersTakeFewLocksWhileOneClientWrites`.
