# `fs rm -r` stopped at a refused path

Found by a model that tested the clients.

**Symptom.** `fs rm -r /missing /a/. /b` left `/b`, and did not report `/missing`.

**Cause and fix.** The refusal was an exception, and any exception dropped the last reported error. The refusal is now an ordinary failure, and each exit prints that error.

**Test.** `FsCommandsTest.RemovalContinuesAfterRefusedPath`.
