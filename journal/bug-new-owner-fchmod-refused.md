# The kernel refuses calls by outdated permissions (open)

Found by a model that tested the mount. After another mount's `chown`, the new owner's `fchmod` fails with EPERM until the next `stat`. While a file is written,
an open can fail with EACCES after another mount's `chmod` has permitted it.

**Cause.** The kernel checks its cached attributes and sends no further request. It fetches none before an `fchmod`, and discards replies that overlap a write.

**Fix.** None was found. No notification changes the cached owner, and without `default_permissions` nothing checks FIFOs and sockets ([options](mount-permissions.md#what-the-kernel-decides-alone)).
Refreshing open files periodically would only shorten the first case.

**Test.** `DefaultMountAuthorizationTest.NewOwnerCanChangeAnOpenFile` and `RemoteChmodGrantsAccessWhileTheFileIsWritten`, both expected to fail.
