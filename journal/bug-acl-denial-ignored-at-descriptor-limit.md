# An ACL's denial was ignored at the mount's descriptor limit

Found by a model that tested suspicions from a reading of the code. A member of a denied group opened files until the mount had no descriptor left, and could then read and change the directory.

**Cause.** The mount could not open `/proc` for the caller's groups, and took that for no groups.

**Fix.** A call that needs credentials fails if they cannot be read: with ENFILE at the limit, otherwise with EACCES. The mount logs the cause. So at the limit, users other than root can make no change until a
file is closed. Only a write still does without the groups, where that can merely remove a set-group-ID bit.

**Test.** `MountAuthorizationTest.AclDeniesAGroupAtTheDescriptorLimit`.
