# A running mount kept attributes that a salvage had lost

Found by a model that tested the operator's tools.

**Symptom.** After a salvage had lost a `chmod 644`, a mount still let other users read the file. The handle from a lost rename gave ESTALE.

**Cause.** The mount discarded every reply with an earlier ctime than it had cached.

**Fix.** The first reply about an inode to a request of a new session replaces the cached one. A salvage ends all sessions, so lost attributes last only until the mount's next renewal.

**Test.** `RecoveryTreeTest.RunningMountReplacesLostAttributesAndHandle`.
