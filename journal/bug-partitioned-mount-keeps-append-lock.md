# A partitioned mount blocked the appends of others

Found by a model that tested the clients.

**Symptom.** A mount was partitioned during an append of over 1 MiB. An append on another mount still waited long after the session had ended.

**Cause.** A part waited for the lease after its write, with the lock on the object retained and its timeout not yet started.

**Fix.** No part waits for the cluster while it retains the lock; see [the split append](bug-partition-splits-large-append.md).

**Test.** `FileContentsTest.OnlyFirstPartOfAnAppendWaitsForTheLease`.

**Since 0.4.** `OnlyFirstPartOfAnAppendWaitsForTheLease` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
