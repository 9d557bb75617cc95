# The partial copy of a crashed mount kept its file unwritable

Found by a model that tested file contents. A mount was killed while it copied a large object. The storage had room for one copy, but not beside the partial one, so each later write failed with ENOSPC.

**Cause.** The reclaimer deleted temporary files only after a generation had been adopted, which needed the copy.

**Fix.** A process holds an OFD lock on its temporary file. Each copy of a file first deletes that file's temporary files that have bytes and no lock. The lock precedes the first write, so a new file is never taken for an abandoned one.

Deleting those of lower generations needs no lock, but misses the copies for snapshots, which have no order, and could delete a running one.

**Cost.** One listing and one lock per copy. On NFS, the lock of a crashed host lasts for the server's lease, usually 90 s. The temporary file of a new sparse object occupies no blocks, and still stays.

**Test.** `ObjectStorageTest.CopyRemovesThoseOfCrashedProcesses`, and `test_crash_during_a_copy_loses_nothing` of `make test-nfs`.
