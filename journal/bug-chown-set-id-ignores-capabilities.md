# A chown ignored CAP_FOWNER and CAP_FSETID

Found by a model that tested the mount's permissions. With only CAP_CHOWN, a `chgrp` of another user's set-user-ID file succeeded. With CAP_FSETID, it turned mode 2644 into 644.

**Cause.** With `FUSE_HANDLE_KILLPRIV`, the kernel leaves the removal of these bits to the mount, and so does not check it. The mount required only CAP_CHOWN, and the servers know only ids.

**Fix.** The mount refuses a chown that would remove a bit without the rights of the owner. It passes CAP_FSETID as membership in the file's group, and sends root without it as an approved user outside that group.

**Tests.** `DefaultMountAuthorizationTest.CapabilitiesDecideWhetherAChownKeepsSetIdBits`; `ChownRemovesSetIdBitsAsOnALocalFileSystem` compares 36 cases.
