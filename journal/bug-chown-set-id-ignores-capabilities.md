# A chown ignores CAP_FOWNER and CAP_FSETID

Found by a model that tested the mount's permissions. With only CAP_CHOWN, a `chgrp` of another user's set-user-ID file succeeds. With CAP_FSETID, it turns mode 2644 into 644.

**Cause.** `get_target_requirement` requires only CAP_CHOWN, and `remove_privileges_on_chown` knows only ids.

**Open.** No fix was attempted.

**Test.** `DefaultMountAuthorizationTest.CapabilitiesDecideWhetherAChownKeepsSetIdBits`, which is expected to fail.
