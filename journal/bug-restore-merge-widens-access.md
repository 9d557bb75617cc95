# A restore merged files into a directory with another group or ACL

Found by a model that tested the fixes of `rm` and the trash. No release has the bug.

**Symptom.** A private directory was removed and created again with the same mode. After `trash restore`, a user whom its group or ACL had excluded could reach the files.

**Cause.** The check compared only the owner and the permission bits, which a trash entry holds.

**Fix.** The response to `ListTrash` carries the directory's attributes. A merge into a directory that grants the group or others anything needs the same group and ACL digest, and the sticky bit if the removed one had it.

**Cost.** Such a merge is refused while release 0.2 serves the removed directory.

**Test.** `TrashTest.MergeNeedsSameGroupAclAndStickyBit`.
