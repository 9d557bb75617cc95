# A repeated import finishes from another file system without birth times (open)

Found by a model that checked the fix for [an unmounted source](bug-resumed-import-accepts-unmounted-source.md).

**Symptom.** Repeated while another, empty tmpfs was mounted at its source, an import exited with 0, and published the partial tree with that root's mode.

**Cause.** An equal inode number sufficed to identify the source's top directory, but the roots of all file systems of one type have the same one.

**Fix, for ext4, XFS, Btrfs and tmpfs.** The mark also holds the directory's birth time, which survives a reboot and a remount. If the mtime has changed, the inode number and the birth time must both be equal.
The field is appended to the value of an xattr, which servers, `fsck` and backups do not interpret.

**Narrowed elsewhere.** If either run has no birth time, the source must also still have one of the names in the destination's top directory, other than `lost+found`. That detects an empty or unrelated file system.
It refuses a source whose imported top names have all been removed or renamed; nothing of such an import could be reused.

**Still open** for another file system with such a name, which looks exactly like a corrected source. NFS often has no birth time, overlayfs changes it in a copy-up, and Samba can derive it from the mtime. The device number, and the `f_fsid` of several file systems, can change at a remount.
The mtime changes with a correction of the source. Requiring any of them would refuse a legitimate resumption.

**Tests.** `ImportSourceIdentityTest`. Its `RefusesAnotherFileSystemWithAnImportedName` expects the failure.
