# `fs.protected_hardlinks=0` is ignored for a changed inode

Found by a model that compared the manual with its promises.

**Symptom.** With that setting, a `link` of another user's file that the caller may not write fails with EPERM once the file's mode, owner or ACL has changed.

**Cause.** The mount and the servers then check the call again (`get_target_requirement`, `src/namespace/operations/link.cc`), and always apply the value 1.

**Fix.** For a link of another user's file, the mount reads the setting, and with 0 approves the source.

**Test.** `DefaultMountAuthorizationTest.LinkOfChangedFileFollowsProtectedHardlinks` compares with the local file system. The setting belongs to the whole machine, so the value 0 was tested in a virtual machine.
