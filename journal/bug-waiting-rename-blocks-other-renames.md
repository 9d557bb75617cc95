# A rename on an unavailable shard blocks a mount's other renames (open)

Found by a model that ran a site's workloads.

**Symptom.** One job renamed a file between two directories of a shard without a majority. Every other rename between directories on that mount then waited for that shard, and ignored SIGKILL.

**Cause.** The kernel holds one mutex per file system, `s_vfs_rename_mutex`, during the lookups and the request of a rename between directories. The mount waits in those without a timeout.

**Proposed fix.** If the traced call is a rename and one of its shards is known to be unavailable, wait in the requests that precede the mutex. That cannot cover a rename in flight. A `--subtree` mount per project has its own mutex.

**Test.** `MountBlockedCallTest.RenameDoesNotWaitForOneOnAnUnavailableShard`, which is expected to fail.
