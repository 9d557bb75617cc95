# An ACL's denial was ignored for a caller with over 1,024 groups

Found by a model that tested suspicions from a reading of the code. A caller whose 1,025th group was denied by an ACL could read and write.

**Cause.** The mount kept the 1,024 groups that a request holds.

**Fix.** It reads all groups. If a request cannot hold them, the mount checks the change itself, and sends the groups of the affected inodes first. Refusing such callers, as the library does,
would have broken calls that worked.

**Test.** `MountAuthorizationTest.AclDeniesAGroupBeyondTheLimitOfARequest`.
