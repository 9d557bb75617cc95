# Setting an ACL ignored `CAP_FSETID`

Found by a model that compared the manual with its promises.

**Symptom.** An owner outside the file's group lost its set-group-ID bit by setting an access ACL, despite `CAP_FSETID`. Root without that capability kept the bit. ext4 does the opposite in both cases.

**Cause.** The servers decide from the ids alone (`may_keep_setgid`), and the mount adjusted those only for a `chown`.

**Fix.** It also adjusts them for an access ACL, if the mode that it last fetched has the bit.

**Test.** `MountAclToolTest.CapabilityDecidesWhetherAnAclKeepsSetGroupId`.
