# A lock that was closed while the server key had expired was never released

Found by a model that tested the mount.

**Symptom.** After the key's renewal, the file stayed locked for all mounts, although no process had it open. Its writer remained too.

**Cause.** A rejection fails every request with EIO, and the mount repeated a release only after EINTR.

**Fix.** Unless the file is lost, a release that fails with EIO is repeated in the background. So is the unlock of a file that stays open, which also precedes that file's next lock call.

**Tests.** `MountRejectionTest`.
