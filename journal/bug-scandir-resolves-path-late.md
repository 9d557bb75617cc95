# `scandir` resolved its path at the first iteration

Found by a model that tested the clients.

**Symptom.** It listed the directory that took the name after the call, and raised nothing for a missing path.

**Cause.** It was a generator.

**Fix.** The call reads the first page.

**Test.** `test_scandir_resolves_its_path_at_the_call`.
