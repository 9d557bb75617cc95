# `fs.protected_hardlinks=0` is ignored for a changed inode (open)

Found by a model that compared the manual with its promises. It has not been reproduced.

**Symptom.** With that setting, a `link` of another user's file that the caller may not write fails with EPERM once the file's mode, owner or ACL has changed.

**Cause.** The mount and the servers then check the call again (`get_target_requirement`, `src/namespace/operations/link.cc`), and always apply the value 1.

**Why it has no fix or test.** The mount could read the setting, and approve the source. But the setting belongs to no namespace, so a test would change it for the whole machine, and an untested relaxation of a permission check is riskier than this refusal.
