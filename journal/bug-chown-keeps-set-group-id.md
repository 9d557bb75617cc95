# A chown kept the set-group-ID bit of a file with mode 6644

Suspected by a model that tested the mount, and reproduced by one that fixed bugs. A member of the file's group with `CAP_CHOWN`, but without `CAP_FSETID`, gave it to a group of which it was no member. The file kept the bit, which ext4 removes.

**Cause.** `notify_change` removes set-user-ID by a change of the mode, and `setattr_prepare` checks each such change against the new group. The mount checked only the former one.

**Fix.** For a file with set-user-ID, the caller must be a member of both.

**Test.** `DefaultMountAuthorizationTest.ChownByGroupMemberRemovesSetIdBitsAsOnALocalFileSystem`.
