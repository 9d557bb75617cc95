# Reads through a symlink time out while its target is written (open)

Found by a model that tested the fixes of the core and the clients.

**Symptom.** While one client touched the target in a loop, about 15,000 of 20,000 concurrent `stat` calls timed out.

**Cause.** After six revocations a reader takes exclusive locks. Each such lock revokes the grant again, so all readers become serial.

**Fix.** None yet. Two designs were rejected on paper. Revalidating a chain of probes fails at every write too. Moving the read to the target, with a
grant of the symlink, would bounce between a 0.2 server and a new one.

**Test.** `ContendedSymlinkTargetTest.ReadersTakeFewLocksWhileOneClientWrites`, which is expected to fail.
