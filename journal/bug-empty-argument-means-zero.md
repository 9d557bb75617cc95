# An empty argument meant server 0 or shard 0

Found by a model that tested the operator's tools.

**Symptom.** With an unset shell variable, `server drain ""` drained server 0, `backup create --skip-shards ""` omitted shard 0, and `fsck --data-directory "" --settle` checked no object. All exited with 0.

**Cause.** CLI11 converts an empty string to 0, and an empty path stood for an absent option.

**Fix.** Every integer argument and every long option refuses an empty value, with exit code 2.

**Test.** `CommandLineTest.RefusesEmptyValues`.
