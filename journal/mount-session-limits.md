# The wrong answers of sessions and open files: what was fixed, and what forces the rest

| Case | Change | Cost |
| --- | --- | --- |
| [An unlink just after a new session](bug-unlink-in-new-session-loses-file.md) | The reclaimer claims an orphan before it deletes the object | One more background commit per [16 reclaimed files](mount-commits.md) |
| [A reclaimed file read as empty](bug-reclaimed-file-reads-as-empty.md) | A read that finds no object checks the session | No request in an unchanged session |
| [A never-written file](bug-unlinked-unwritten-file-gives-eio.md) | A mount's removal always leaves an orphan | An orphan to reclaim if the library has created the file |
| [A restored file was never reclaimed](bug-restored-file-is-never-reclaimed.md) | The response to a removal has the ctime of a file that a trash keeps | Its attributes in that retry record |
| [`CAP_FSETID`](bug-write-ignores-cap-fsetid-for-new-bit.md) | `capget` in each write | One system call; two in a user namespace |
| [A divided session partition](bug-divided-session-partition-stalls-mount.md) | A handoff takes all of it | Up to 34 more records in that handoff |

## What remains

The kernel, NFS and ceph-fuse are those of the [table for names](mount-name-limits.md), which also has the removed inodes and `O_PATH` descriptors.
Each result is from one run of the same calls; those in parentheses are inferred from the source or the manual.

| Case | What forces it | NFS | ceph-fuse |
| --- | --- | --- | --- |
| The last `close` returns before a `flock` ends | RELEASE is a background request, except on virtiofs (`fs/fuse/file.c:383`), and FLUSH does not tell the last reference | Right in 200 of 200 | Still locked in 77 of 200 |
| A directory that its own mount has removed stays dead after a restore | `vfs_rmdir` sets `S_DEAD` (`fs/namei.c:4411`), nothing clears it, and later calls fail without a request (`namei.c:1639`, `3177`) | ENOENT in a directory that is made again | The same |
| ESTALE for a pinned file after its lock has expired | The kernel writes a page back through any writable description of its inode (`file.c:2036`), so a new one would store the expired holder's bytes. A bind mount cannot get another inode | (The open works; only the descriptors of the lost lock fail) | (The whole mount fails after an eviction) |
| EIO after a partition of 11 minutes | [Retry records](../docs/architecture.md#exactly-once-retries) have a bounded age, because no server tracks its clients. An absent name does not show whether a `mkdir` was followed by a removal | (Repeats the call in a new session, so it can execute twice) | (Evicted after 5 minutes) |
| A handle expires 2 minutes after another client's rename | [An inode is stored under its name](../docs/architecture.md#a-subtree-is-a-key-range), with no index by number. A read-only or `O_PATH` open writes nothing, so no server knows of the reference | Right: the handle has the inode number | Right: the server tracks each cached inode |
| The library removes a never-written file that is open for reading | The same open, and a plain `unlink` leaves no record. An orphan would stay forever in a cluster without mounts | Right | Right |
| A set-ID bit that is set while a user writes | A write sends no request, and a `chmod` [waits for no mount](../docs/architecture.md#invariants) | The user's write keeps the bit, also after the `close`; root's is right | The same |

## Designs that were rejected on paper

| Design | Why not |
| --- | --- |
| After ESTALE, search the last known directory for the inode number | It passes both tests of the expired handle, but only because they rename within one directory. It would list a million entries for each `fstat` of a removed file there. |
| `FUSE_NOTIFY_PRUNE`, and then refresh the handles of the inodes that remain | It needs Linux 6.18, drops the pages of all closed files, and a pause still loses the handles. |
| `RegisterFile` creates the orphan of an erased file | A handle that has only expired looks the same, and its inode would then exist twice. |
| A `chmod` that adds a set-ID bit recalls all capabilities | It would wait for a crashed mount, and the library's `chmod` cannot recall. |
| A `stat` asks the writer to settle before it removes a bit | With two writing mounts, or a silent one, it still must guess. |
