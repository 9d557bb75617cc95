# `fs rm -rf` failed where rm(1) succeeds

Found by a model that tested the clients.

**Symptom.** Concurrent commands on one tree failed with ESTALE. An empty directory of mode 0 stayed, with EACCES.

**Cause and fix.** The walker reported the removal of its top directory whatever the options; that is now ENOENT, which `-f` ignores. It also tries `rmdir` after a refused listing.

**Tests.** `TreeWalkerTest.RemovesUnreadableDirectoryOnlyIfEmpty` and `ReportsConcurrentRemovalOfTopDirectoryAsAbsence`.
