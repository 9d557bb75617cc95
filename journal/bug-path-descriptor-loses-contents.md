# The removal of a file with only an `O_PATH` descriptor deleted its contents

Found by a model that tested the mount.

**Symptom.** Some seconds after an `unlink`, or a `rename` onto the file, an open of `/proc/self/fd/N` failed.

**Cause.** The kernel sends no request for an `O_PATH` open, so the mount never registered the file.

**Fix.** After its own removal of a name, the kernel forgets the inode as soon as no descriptor refers to it. A file that is still known at the next periodic registration therefore counts as open until it is forgotten or [restored](bug-restored-file-is-never-reclaimed.md).
An ordinary removal costs no request.

**What remains.** [Another client's removal](bug-removed-inode-has-no-record.md), a file that was never written, and one that this mount has looked up under a second name, whose outdated dentry would keep the contents indefinitely.

**Tests.** `MountRemovedInodeTest.PathDescriptorKeepsContents` and `OutdatedDentryDoesNotKeepContents`.
