# access(2) ignored root's permitted capabilities

Found by a model that tested the mount's permissions. Root without effective capabilities was refused for a file whose mode had changed.

**Cause.** The mount read only `CapEff`.

**Fix.** For root in `access` without `AT_EACCESS`, it uses `CapPrm`. It still uses `CapEff` if it cannot read the caller's system call.

**Test.** `DefaultMountAuthorizationTest.AccessUsesThePermittedCapabilitiesOfRoot`.
