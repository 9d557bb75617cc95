# A write that waits for a capability blocks seeks, renames and lookups (open)

Found by a model that ran a site's workloads.

**Symptom.** A host crashed while it appended to a shared log, and a job on another host waited for the end of its session. On that host, `tail`, `cp`, `mv` and `rm` of the log waited those 25 s too, and ignored SIGKILL.
Behind the `mv`, so did lookups in its directory and every rename between directories.

**Cause.** The kernel holds the inode's lock during the write request, in which the mount waits for the grant. `lseek(SEEK_END)`, `rename` and `unlink` need that lock, and the last two hold others meanwhile.
A truncation, the copy for a takeover or a snapshot, and the wait for free space hold it likewise.

**Proposed fix.** If the holder does not answer, wait in the open for writing, which holds no lock. That covers `>>` and `O_TRUNC`, but no descriptor that is already open.

**Test.** `MountBlockedCallTest.SeekDoesNotWaitForAnAppendThatWaitsForItsCapability`, which is expected to fail.
