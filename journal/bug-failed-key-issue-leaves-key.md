# A failed `key issue` left a valid key that could not be revoked

Found by a model that tested the operator's tools.

**Symptom.** With a read-only `--keys`, the command exited with 1, but `--output` had a working administrator key, which `key list` and `key revoke` did not know. `key revoke` also reported success for another cluster's certificate.

**Cause.** The private key was written first, and the authority's copy of the certificate last. `revoke` compared only `ca.crt` with the cluster.

**Fix.** The authority writes its copy first and the private key last, so a failure or a kill at any step leaves at most a revocable key. Removing the output after a failure would not cover a kill. `revoke` checks the certificate's cluster. No cost.

**Tests.** `KeyCommandsTest.WritesNoPrivateKeyBeforeItsCertificateIsRecorded`, `RefusesToRevokeKeyOfAnotherCluster`.
