# An ACL did not grant a change to a group beyond the 1,024th

Found by a model that tested the mount's permissions. With a client key, `mkdir` in a directory of root failed with EACCES.

**Cause.** Of the caller's groups, the request preferred only the owning ones.

**Fix.** It also prefers those that the ACLs name.

**Test.** `DefaultMountAuthorizationTest.AclGrantsAChangeToAGroupBeyondTheLimitOfARequest`.
