# Overlapping `key issue` commands left a key that `revoke` missed

Found by a model that tested the operator's tools.

**Symptom.** Two commands with one name both succeeded. After `revoke`, one of the keys still worked.

**Cause.** Both passed the check of the name, and the second replaced the first one's copy of the certificate.

**Fix.** The command locks the key directory.

**Test.** `KeyCommandsTest.OnlyOneOfConcurrentCommandsIssuesAName`.
