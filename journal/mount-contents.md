# One authority for a file's size and mtime

## Problem

0.1 copied an object's size to the inode at `close`, at `fsync` and every few seconds, and the server set the mtime at that moment. An independent
check with small programs found these wrong results:

| Finding | Cause |
| --- | --- |
| After a mount crash, `stat` said 12 bytes and `cat` returned 39, for good. rsync copied 12 and exited 0. | Nothing recorded that the object was ahead of the inode. |
| An input that was written first and closed last was newer than its output. A `utimes` on another mount was undone by the close. | The mtime was the time of the publication. |
| On NFS: old bytes after another mount's close, zeros at the end of a file, 9 of 20 increments under `flock` lost, half of the appends lost. | The NFS client keeps its pages while it has a writer, and its `O_APPEND` is not atomic. |
| `O_SYNC` did not sync. | With `direct_io` the kernel passes the flag instead of sending an fsync. |
| A client key could resize root's files. | The publication and `kOpenForWriting` were not checked. |

## Design

A mount registers as a writer before it changes an object, within the create's commit if it makes the file. While an inode has a writer, the
object is the authority. A settlement carries the object's state and the content version that the mount knew before it read that state; the
server refuses it if another settlement has come between. Only a settlement removes a writer, so the last one out leaves the right size.

A registration does not raise the version. Within one version the writer count only grows, so the pair orders responses without another counter.

`close` cannot know that it is the last one, and the kernel's release comes after it has returned. So the first `close`, `fsync`, `stat` or `utimes`
after a write also ends the registration, and a later write registers again, then for good. A `utimes` or `chmod` carries its settlement. A small
file thus costs two commits, with or without `utimes`; 0.1 needed two and three. An empty file costs two instead of one, the second after `close` has returned.

## The mtime

| Option | Outcome |
| --- | --- |
| The object's own mtime | Not built. It comes from another, coarse clock, so a write could be older than a directory that was made before it. |
| The writer keeps the exact time. A `stat` elsewhere only previews a settlement, without a commit, and the close refines it. | Built first. The model test failed at least 8 times in 25 s: the mtime of an unchanged file moved by up to 7 ms, in both directions. |
| The first `stat` settles, with the object's mtime plus one tick | Stable. One failure in 30 s: two writes 10 ms out of order. |
| The same, and the mount sets the object's mtime after each write (chosen for local storage) | No such failure since. |

Wrong guess: that a read-only `stat` was worth a refined mtime. `tar` and `git` compare two readings, so the first answer has to stand.

On NFS, setting the mtime would be a second synchronous request per write, and one more per small file for the storage's metadata server. There
the third option remains, and only for a write that another mount settles first. It rounds up, because an open settles the input, and so an output is never older than that.
A `utimes` there waits 10 ms if another mount is a writer, so that a later write changes the object's mtime.

The writer's time is its host's wall clock. Sending the write's age instead needs no clock, but a delayed request would reorder two files.
Each session renewal corrects a host clock that is over 10 ms off.

## Set-ID bits

A mount that knows of a set-ID bit removes it before it writes. But a registered writer does not learn of another mount's `chmod`, so each settlement of a write removes the bits too.
If the settlement comes from another mount, or the file has two writers, the user is unknown. The server took a user without groups, and so cleared a set-group-ID bit without group execute permission
after a member's write. [A random test](posix-acls.md#a-set-group-id-bit-that-ext4-keeps) met this as a race; a write on one mount and a `stat` on another showed it every time.

| Option | Outcome |
| --- | --- |
| Keep that bit when the user is unknown | Not built. It would survive a write from outside the group. |
| A `Writer` records whether its users are in the file's group | Not built. Wrong after create, `chgrp`, `chmod`, write, which is the usual way to get such a file. |
| Ask the cluster before each write | Not built. Exact, but a round trip per `write`. |
| A `Writer` records the groups that all its users share (chosen) | One more commit for each further user who writes through one registration. The create of a user other than root logs that user's groups. From the ninth writer on, only the file's group is kept, which bounds the inode. |

Three more faults of that kind were fixed with it. The mount reported only its last user, so a member's write hid an earlier one from outside the group. A write through another user's descriptor had no groups.
And the creator of a file with a set-ID mode counted as having written.

What remains errs toward removal: a bit that was set after a writer had registered is removed by anyone's write, if a write by one of that writer's users would remove it.

## The data path

| Option | Outcome |
| --- | --- |
| Passthrough for all descriptors | Not built. Writes continue after the mount has stopped or died, so they would outlive locks and settlements. |
| The same, fenced through the `security.capability` query that precedes each write | Not built. By the source it can block and fail a write, but the kernel ignores the query's failure once the mount is dead. |
| Passthrough for read-only descriptors and mappings; `write` goes to the mount (chosen for local storage) | Mappings of different mounts are coherent, and `sendfile` is right: 0 wrong of 74,324 reads during appends, against 1 of 1,222 without it. |
| NFS with its cache, dropped at each open and lock | Not built. The client accepts a new size over an old page, and extends writes to whole pages. |
| NFS with `O_DIRECT`, and a lock on the object for appends and truncations (chosen) | Each call is a request to the server. Its cost was not measured: the only NFS available ran in an emulator. |

The kernel releases a passthrough file while it is still mapped. A read lease on the object fails exactly while a mapping or a descriptor can write it, so the mount probes with
one and stays a writer until it succeeds. Waiting for the kernel's `FORGET` would have kept most files registered for hours.

With passthrough the object must exist at the open, and all opens of a node must agree. So an empty file has an object on local storage, but not on NFS.

The model test found one cost of the mixed mode: on kernels whose `fuse_splice_read` ignores `direct_io`, a `sendfile` from an `O_RDWR` descriptor caches pages that a
store to a mapping then bypasses. The mount now drops them right after its reply, which leaves a short window.

NFS has two more traps, both from its source. It omits a truncation to its cached size, so the mount reads the size first. It also remembers an absent name, so after ENOENT the mount revalidates the directories and tries again.

## Appends

A request holds 256 pages, and says neither that another part follows nor that the call had `RWF_APPEND`. The mount reads both from `/proc/PID/syscall`, and
keeps the object's lock between the parts. Reserving the whole length at the first part would have exposed zeros. A timeout alone, after each full request,
would let a stream of 1 MiB appends starve other mounts. Without `/proc`, the mount [waits for the inode's lock](bug-untraceable-append-is-split.md).

## Races that the model test found

**An mtime that was too early.** A settlement took the time of the mount's last write first, and read the object afterwards, again after each conflict. A write in between was settled with its predecessor's time,
and the next settlement found the object unchanged. Each attempt now takes that time after it has read the object.

That left a write whose bytes were in the object, but which the mount had not recorded yet. [A review](review-of-last-fixes.md) found this by reading; 12,831 checks under stress had not hit it.
A preloaded `futimens` that pauses the write reproduces it every time: a set-user-ID bit survived a user's write. A settlement now counts each running write as done at that instant, by its user,
which is a valid order for a call that has not returned. Waiting for those writes instead would deadlock, because one that registers needs the lock that the settlement holds.

**A lost append on NFS.** Two causes were reproduced with a small program on two plain NFS 4.2 mounts in a guest with Linux 6.12. Which of them lost the test's record is not known.

| Assumption | Experiment |
| --- | --- |
| `statx` with `AT_STATX_FORCE_SYNC` returns the server's size | Outdated before 39 of 1,184 locked appends, while another thread that called `statx` was often preempted. The client discards a reply if it has applied another since the request (`nfs_inode_attrs_cmp_generic`), even an older one. With three such threads per mount and less preemption, 0 of 1,129. |
| A killed process's OFD lock outlasts its `O_DIRECT` write | After 9 of 315 kills, the file grew after the other mount had got the lock. |

A second `statx` without that flag was right in all 39 cases, so every read of an object's state on a network file system now makes one. It could lose the same race, so an append also confirms the size by reading the last byte,
which replaces its `GETATTR` unless the size has changed. An append is written with `io_submit`, whose request holds the file description and so its lock: no late write in 411 kills. The tests have no NFS server, so they cover neither race.

## The truncation's timeout

A truncation waited 100 ms for a thread that was raising the kernel's size, and then went on without its lock. It cannot wait longer, because that thread may need a write-back that
the truncation suspends. Now it does not wait at all. It counts itself, the other thread checks that count, and no write-back extends the object.

## Objects

A new file costs the data directory one create. On a network file system its first settlement predicts the size instead of reading it, and the server accepts that only from
the only writer that the file has ever had. On NFS 4.2, 20 files of six bytes cost 20 each of OPEN, WRITE, CLOSE and GETATTR, and no LOOKUP once their
directories existed; 20 empty files cost nothing. The source of those GETATTRs was not traced. Consecutive inode numbers go to 256 directories; in 0.1 they went to one per shard. Old objects are found
at their old path after one failed open, which is tried only if the data directory has such directories.

## What remains

- A create that is interrupted but takes effect leaves its writer until the session ends. That costs each `stat` of the file a request.
- A crashed mount's short-lived files are settled only when someone looks at them. [Fixed since](bug-crashed-mount-escapes-quota.md).
- The refusal of an NFS mount with `nolock` or `local_lock` is untested, because NFS 4.2 ignores those options.
- Keeping very small files in the inode was not tried.

## Corner cases of settlements in 0.4

| Case | Behavior |
| --- | --- |
| The mtime | The time of the write, and later than every time that the mount has seen. On a network file system, a write that another mount settles first gets the storage's time plus up to 10 ms. |
| A set-ID bit is set while the file has a writer | A settlement on another mount cannot tell who has written. So a write by root or by a member of the file's group also removes the bit, if a write by any user of that writer would. |
| A file stays open for writing | The `open` registers. After a first settlement has ended that, the mount registers again within a second, so that the file cannot be [sealed](../docs/sealed-trees.md#seal). That can cost two more commits. |
| The library | It sees the last settlement. In C++, `Attributes::writer_count` is not 0 while there may be later writes. It cannot set the size of a file that a mount has opened for writing (EOPNOTSUPP). Setting the mtime of a file with a writer takes 10 ms longer. |
| A mount crashes | Other mounts see the object's size at once. After the session has ended, one of them, preferably with an administrator key, scans all entries in the background and removes its writers. A `stat` does so for one file. |
| A write outlasts its session | The mount registers again before it continues the write, which fails with EROFS if the file has been sealed, and before it returns. If it crashes just then, the next `open` settles the size. So does an `open` after a host has lost unsynced writes. |
| A client key | It cannot change the size or mtime of a file that only root may write. If root makes an open file such a file, later writes can fail with EACCES, and only the key that has it open for writing can still settle it. |
