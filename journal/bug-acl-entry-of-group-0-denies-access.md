# With a client key, an ACL entry for group 0 still denies access (open)

Found by a model that tested [the squash of group 0 in ACL entries](bug-acl-unsquashes-group-0.md). The build before that change does the same.

**Symptom.** A client key maps gid 0 to 65534. Yet a user in group 0 gets EACCES, or EPERM from `link`, if an entry for group 0 grants less than the squashed groups or "other" would.

**Cause.** The kernel applies the ACL to the unsquashed groups, and its refusal is final.

**Why it has no fix.** The mount could only report an ACL without that entry. The kernel caches one ACL for all users, so `getfacl` and `cp -a` would lose the entry.

**Test.** `DefaultMountAuthorizationTest.ClientKeyIgnoresAclDenialOfGroupZero` is expected to fail.
