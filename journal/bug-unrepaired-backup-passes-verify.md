# A killed partial backup left a file that restored a corrupt tree

Found by a model that tested the operator's tools.

**Symptom.** After SIGTERM, `backup create --skip-shards` left `FILE.unrepaired`, which passed `verify` and blocked a repetition.

**Cause.** The intermediate snapshot was committed as an ordinary backup.

**Fix.** It is unlinked before its last frame is written.

**Test.** `InterruptedBackupTest.PartialBackupCommitsOnlyTheRepairedFile`.
