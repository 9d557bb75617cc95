# open(O_CREAT | O_TRUNC) failed with ESTALE

Found by a model that tested the mount's permissions. It showed when three users created and removed one name in a sticky directory on three mounts.

**Cause.** The mount answered ESTALE so that the kernel would apply `fs.protected_regular`. The kernel retries only once.

**Fix.** The mount evaluates that setting itself. Only the value 0 was tested.

**Test.** `DefaultMountAuthorizationTest.TruncatingCreateInStickyDirectoryIsNotStale`.
