# Commands took a directory of a snapshot for the live one

Found by a model that tested the operator's tools.

**Symptom.** `key issue --subtree /.snapshots/NAME/PATH` issued a key whose every call failed with ESTALE. `subtree move` and `pin` of such a path moved or pinned the live directory, and `subtree spread` reported an outage.

**Cause.** A snapshot's handle decodes as a live address, and nothing checked for it.

**Fix.** `require_live_directory` refuses it in `key issue` and in every `subtree` command.

**Test.** `KeyCommandsTest.RefusesSubtreeInSnapshot`.
