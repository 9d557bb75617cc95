# A killed creator left a permanent writer

Found by a model that tested the clients. Processes were killed while they created files and the servers stalled. The tree could then not be sealed.

**Cause.** The interrupted create took effect with its writer, which the mount had forgotten. The close that undoes an interrupted `open` or `truncate` failed with EINTR too.

**Fix.** The mount keeps the pending response of such a create, a writer that no open file has adopted, and each file whose last close was interrupted.
`OpenFileTable::resume_releases` ends their registrations every 250 ms.

**Test.** `MountShardOutageTest.KilledCreatorsLeaveNoWriter`.
