# An import that skipped an ACL widened access

Found by a model that followed other models' leads.

**Symptom.** After `import --skip-xattr system.`, a user could read and overwrite files that the source denied to that user.

**Cause.** The mode kept the ACL's mask as its group bits, and entries that deny access were dropped.

**Fix.** A skipped access ACL is still read. The group and the other bits keep only what the ACL granted to everybody who can fall into that class.
Clearing all of them would also have closed files whose ACL only adds access. NFSv4 ACLs are still not interpreted.

**Test.** `ImportTest.SkippedAclGrantsNoFurtherAccess`.
