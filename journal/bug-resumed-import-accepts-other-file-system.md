# A repeated import finishes from another file system without birth times

Found by a model that checked the fix for [an unmounted source](bug-resumed-import-accepts-unmounted-source.md).

**Symptom.** Repeated while another, empty tmpfs was mounted at its source, an import exited with 0, and published the partial tree with that root's mode.

**Cause.** An equal inode number sufficed to identify the source's top directory, but the roots of all file systems of one type have the same one.

**Fix, for ext4, XFS, Btrfs and tmpfs.** The mark also holds the directory's birth time, which survives a reboot and a remount. If the mtime has changed, the inode number and the birth time must both be equal.
The field is appended to the value of an xattr, which servers, `fsck` and backups do not interpret.

**First attempt elsewhere.** Without a birth time, the source had to have one of the imported top names. Another file system with such a name still passed, and so did any tree with the same mtime, such as an older copy.
No attribute of the top directory can decide it: NFS often has no birth time, overlayfs changes it in a copy-up, and Samba can derive it from the mtime. The device number, and the `f_fsid` of several file systems, can change at a remount.
The mtime changes with a correction of the source.

**Fix elsewhere.** Unless the inode number and the birth time prove the identity, a repetition first looks up every imported entry in the source, and changes nothing if one is missing.
A resumption replaces the files that differ and keeps only the missing names, so what it then publishes has exactly the source's names.
If the top directory's mtime has changed too, the files must also have their imported type, size and mtime. Requiring that always would refuse every resumption from NFS after one file was modified.
The usual corrections pass: new names, other modes and owners, and the removal of a file that was not imported. `--accept-changed-source` allows the others.
The cost is one listing of the destination and one `stat` per imported entry, on all threads.

**Limit.** As with `rsync`, files with equal size, mtime, owner and mode count as equal.

**Tests.** `ImportSourceIdentityTest`.
