# A mount that started with a closed standard descriptor could not read or write

Found by a model that tested the clients.

**Symptom.** After `canopy mount ... <&-`, names worked, but each read or write failed with ENOTDIR. With more of the three descriptors closed, the command hung or left a disconnected mount.

**Cause.** The descriptor of the data directory got the free number, and the daemon then replaced 0, 1 and 2 with `/dev/null`. Any other command could have written its log to a file or socket of its own in the same way.

**Fix.** Every command first opens `/dev/null` on each closed standard descriptor, in the direction that the descriptor does not use. So output to a closed stdout still fails. It costs three `fcntl` calls.

**Test.** `MountTest.StartsWithClosedStandardDescriptors`.
