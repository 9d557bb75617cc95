# Before Linux 6.16, a handover during a slow `fsync` loses a store

Found by a model that tested the mount on Linux 6.1 and a slow NFS link.

**Symptom.** During an `fsync` of 4 s, another process stored to a mapping and unmapped it, and another mount appended. That store was lost, and the `fsync` failed with EIO.

**Cause.** While an `fsync` or `close` waits for write-backs, these kernels queue further ones, whose pages are already clean. A recall therefore needs the inode lock, but took 1 s without it for a deadlock. It then refused the queued write-back.

**Fix.** On those kernels a running or finished write-back restarts that timeout, [as a part of an append does](bug-running-append-is-split.md).

**Test.** None in the repository: it needs an older kernel. The finder's script passes in a virtual machine.
