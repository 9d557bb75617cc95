# A mount accepted storage on which appends can be lost

Found by a model that read the code.

**Symptom.** A mount started on any file system, such as a FUSE one whose locks are local to a host, and on NFS that `/proc/self/mountinfo` did not list.

**Cause.** The only check was for two options of NFS. It passed if no line matched, and had no test.

**Fix.** Unless the storage is local, the mount must find its line, the type must be known as coherent, and no option may make locks local or let a
timed-out write land later (`soft`). One host cannot probe whether its locks reach others, so `--unknown-storage trust` lets the operator vouch for a type.
`fsck` and `import` take no such lock, and no longer make the check.

**Cost.** Sites with another type must add that option, and sites with `soft` must remount. CephFS, GFS2, GPFS and Lustre are accepted for their design; none was tested.

**Tests.** `MountTest.RefusesDataDirectoryOnUnknownStorageUnlessTrusted`, `StorageCheckTest`.
