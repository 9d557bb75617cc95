# `subtree seal PATH` reported success and sealed another path

Found by a model that followed the testers' leads.

**Symptom.** If `PATH` or an ancestor was renamed during the check of the tree, the command printed `PATH: sealed`. The renamed directory was sealed, and a replacement at `PATH` stayed writable.

**Cause.** The command resolved `PATH` once, and renames are refused only from the state `kMarking` on.

**Fix.** It resolves `PATH` again in that state. If that fails or leads elsewhere, it undoes the seal and exits with 1. That costs one request.

**Test.** `UnsealOrderTest.SealFailsIfItsPathIsRenamedDuringTheCheck`.
