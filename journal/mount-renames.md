# Renames by another mount

## Problem

The kernel decides two things from the FUSE node ids that its lookups return, and both went wrong when a node id was the inode number
([independent-check.md](independent-check.md), findings 9 and 10).

- **One node under both names.** `vfs_rename` returns 0 without a request. If another mount renames the file between the two lookups, both mounts succeed.
- **One dentry per directory.** When a lookup finds a directory below a new parent, `d_splice_alias` moves its dentry under two trylocks, or fails with ESTALE.
  Any running rename between two directories holds one of them. The kernel retries most calls, but only once.

`MountRenameTest` runs each case with a mount that reads its callers' system calls, and with one that knows only their thread ids. Until such callers were refused, it also
used a mount in a PID namespace of its own, for which every caller is thread 0 ("anonymous"). The previous design failed 20 of its first 37 tests.

## Options

| Option | Outcome |
| --- | --- |
| Read the rename's arguments from `/proc`, and report the destination as absent (bf158af to affaffd) | Wrong without that access: all 8 races of such mounts had impossible successes. Removed. |
| Invalidate the old dentry first (the same commits) | An open directory keeps its dentry, so ESTALE remained, also for `access` during an unrelated rename. A former parent below an open directory could not be looked up. It needed timeouts, and a thread that waits for a kernel lock in a process that may be killed. Removed. |
| Answer the ambiguous lookup with ESTALE | A revalidation swallows it, and a second race reaches the caller. |
| One node per name, always | Not built. Hard links would have separate page caches and pipes, and `getcwd` would never recover from a remote rename. |
| One node per inode, and another only where needed (chosen) | Below. |

## The rules of `NodeTable`

1. A thread's last two looked-up names may be the source and destination of a rename. They never get the same node, unless the link count exceeds 1 and the
   ctime is equal. The kernel then sends the rename, and the cluster decides. This needs only the thread id in the request.
2. A directory below a new parent gets a new node. One exception repairs `getcwd`: a call that the kernel is known to retry gets the old node, once. The move counts as
   done when the thread continues in that directory; a retry gets a new node, and [a later call the old one](bug-directory-lock-lost-after-move.md). `/proc` only enables this exception.
3. A result that was prefetched before a local rename must not move a node back, so names carry a version.
4. Removed with the anonymous callers, for which a node kept one name. Hard links shared the node that was opened, until a lookup found that only the ctime had changed.
5. All opens of a file use one node, so mappings stay coherent. An open through another node fails with ESTALE, and the kernel's retry gets the open one.
6. A rename fails without a request if one name's dentry is above the other's, which is outdated after another mount has moved an open directory. The mount
   compares that distance with the cluster's, and if it differs gives the ancestor a new node and answers ESTALE. It first needed `/proc` to recognize the rename; see [below](#with-default_permissions).
   Its first versions let ESTALE reach the caller: in a `link`, at an earlier component with the destination's name, and after a lookup of the thread's previous call.
   After a move of rule 2 that the thread did not confirm, the dentry may be below either parent, so the search follows both. A wrong guess costs the rename's one retry.
   If the comparison fails (EACCES, or a removed directory), the cluster decides too; see [findings 16 to 18](independent-check.md#fourth-check-the-last-mount-fix).
7. The kernel marks a rename's replaced directory as removed, also if it is another node of the source. So consecutive lookups of one directory get a new node.
   This is rule 1 for directories, and `conflicts_with_source` has both.

## Two limits of rule 6

- **ESTALE instead of EINVAL.** The comparison sent one path of `../`, which holds 1,365 levels, and a failed comparison counts as a moved directory. The guess that every deeper
  rename gets ESTALE was wrong, and two tests at 1,375 levels passed: there the source's revalidation fails first, which the kernel swallows. ESTALE reached the caller only at
  exactly 1,366 levels, where the source's comparison passes and the destination's fails in both attempts. From that depth on, the source also lost its dentry. The walk now takes several requests.
- **EINVAL for a valid rename** with a path above 1,024 bytes, found on the way: the mount read no more of a path, and so missed its last name. It now reads the whole path.

## Anonymous callers are refused

Sharing a page cache requires one node, an exact rename requires two, and without a thread id an `open` and a rename look alike. Rule 4 served these callers, with these results:

- Rule 5 used the only retry. With four threads renaming an open file back and forth, 15 of 2,000 opens failed with ESTALE.
  Concurrent opens of three links failed in about 10% of all calls while a fourth was renamed or an xattr was set in a loop.
- Rule 4 missed a rename of a hard-linked file that coincided with another change of its attributes, so two mounts could both succeed. Its first version shared the node always, and the test's balance was -34.
- Rules 6 and 7 did not apply, and supplementary groups were ignored.

| Option | Outcome |
| --- | --- |
| Treat every ctime change as a rename | Exact, but rejected on paper: opens would fail whenever links are being added, as workflow engines do. |
| `direct_io` on the second node | Shared mappings fail with ENODEV. |
| Get the groups from the kernel | A request has only a uid, a gid and a thread id. `FUSE_EXT_GROUPS` adds one group, and only to creations. |
| `default_permissions` | Fixes only the groups, and costs a getattr per component ([mount-lookups.md](mount-lookups.md)). |
| Document the wrong results | The first choice. A warning does not fix a rename that succeeds twice. |
| Refuse to start outside the host's namespace | Would also refuse a mount in its callers' container, which is correct. |
| Refuse each request of thread 0 | The kernel's releases, writebacks and forgets have that id too (`nocreds` in `fs/fuse/file.c`). |
| Refuse thread 0 where a request needs its caller (chosen) | Lookups and permission checks fail with EACCES. Requests on an open file use the credentials of its open, and `fstat` needs none. |

This removed rule 4, three fields and three functions from `NodeTable`, and the only ESTALE that a test permitted. The mount also checks at its start that `/proc` is that of its PID namespace.
Otherwise a thread id would select another process there, and that process's groups.

## What the kernel decides without the mount

The evidence is the source of Linux 6.12 and of ceph-fuse (`src/client/fuse_ll.cc` at 0012b4f9). Neither NFS nor ceph-fuse was run for this table.

| After another mount's rename | Cause in the kernel | NFS | ceph-fuse |
| --- | --- | --- | --- |
| `getcwd` and `..` are outdated | `getcwd` (`fs/d_path.c`) and `follow_dotdot` (`fs/namei.c`) follow `d_parent` and call no file system. Only a lookup of the new path moves the dentry. FUSE notifications (`fs/fuse/dev.c`) can drop a dentry, but not move it. | The same code | The same code. It sends a delete notification for the old name, after which `getcwd` can only fail. |
| A valid rename is refused | `do_renameat2` takes the ancestor from `lock_rename`, and returns EINVAL or ENOTEMPTY before it calls the file system. | The same code | The same code; it has nothing like rule 6. |
| A directory's lock is lost | `fuse_dir_operations` has no `flock` or `lock`, so the lock belongs to one kernel inode, and the mount never learns of it. | Local too (`nfs_dir_operations`), but kept | Local too, but kept |

The last row is a trade-off of rule 2. NFS and ceph-fuse keep one kernel inode per directory, so their lookup fails with ESTALE when a trylock in `__d_unalias` fails, which was finding 10.
Redirecting `opendir` to the open node, as rule 5 does for files, was rejected on paper: it uses the call's only retry for a move that can fail in the same way.

Rule 6 cannot work without the caller's system call. When a rename looks up its source, no request has named a destination directory that was given as a descriptor. When it looks up the
destination, only ESTALE helps, and the mount cannot tell whether that call still has a retry; the first versions of rule 6 show the result.

In Linux 6.12, `fuse_dentry_revalidate` also drops a dentry after EACCES, so one user's refused lookup should make `getcwd` fail for another user in that directory. On Linux 7.3 it did not.

## With `default_permissions`

The kernel now sends a getattr before each component, which changed three results above.

- **Rule 6 needs no `/proc`.** Only `do_renameat2` looks up two names without a permission check between them. So the rule also holds for io_uring and for callers that the mount may not trace,
  and its tests run with both kinds of mount. Rule 1 applies only to such a pair too.
- **`..` can be repaired.** `may_lookup` sends a getattr of the directory before `follow_dotdot`. If the predicted path ascends, the mount compares each dentry's parent with the cluster's,
  at one request per level. On a mismatch, a thread of the mount looks up the directory's new path, which moves the dentry by rule 2. It finds
  the names by listing the parents; the guess that a handle has a directory's name holds only until its first rename. If that fails, the call gets ESTALE, not the old parent.
  Without the prediction, that getattr looks like every other. Comparing at each of them would add a lookup by the mount to any call of any process in a moved directory; not built.
- **`getcwd` cannot be repaired**, because it sends no request (`fs/d_path.c`). It is right again after such a lookup.

The order of a rename's errors remains. `vfs_rename` reports EISDIR or ENOTDIR from `may_delete` before it calls the file system, and outdated dentries can hide the ancestor for which ext4 reports ENOTEMPTY.
The mount could fail the second lookup, but no request has told it the flags, and with `RENAME_EXCHANGE` that rename is valid or has another error. POSIX permits either error.

## Tests

With the anonymous mount, the 39 cases passed six times in a row, and twice under ThreadSanitizer; the 15 races passed three more times there. A mount no longer sends entry invalidations, so it cannot be killed in one.

The review found one more dependence on `/proc`: another user's write to a set-ID file failed with EPERM, because the mount could not recognize the kernel's `chmod`.
With `FUSE_HANDLE_KILLPRIV` the kernel sends none.

`OnlyOneOfTwoIdenticalRenamesSucceeds` failed once on a loaded machine: exactly one rename succeeded, but it was the one that a stopped mount should have blocked.
The inferred cause is that SIGSTOP takes effect asynchronously. The fixture now waits until every thread has stopped; the assertions are unchanged.

## Replies that the kernel has not applied yet

`EachSuccessOfRacingRenamesMovesAnOpenDirectory` failed once in 62 runs, on a loaded machine: two renames returned ESTALE. A rename gets that error in both attempts if the table
has a directory below one parent and the kernel below another, because the lookup then needs the lock that the rename holds. The table assumed that a reply takes effect at once,
but the kernel moves a dentry only when the calling thread runs again. Random delays of replies (up to 6 and 20 ms, 28 runs) did not reproduce it, so which case occurred is not known.
Holding back one reply with a preloaded library reproduced the first two cases at the first attempt; the others are from the source. Each has a unit test.

| Case | Fix |
| --- | --- |
| A lookup's reply is pending, rule 2 moves the node, and the late reply moves the dentry back. | No move while a reply with that node is pending. |
| A rename's reply is pending, another mount moves the directory back, and a revalidation of the old name succeeds. That counted as a move, and then the kernel applied the rename. | The same. A move also needs a version from before the kernel's search for the dentry and after the rename's end. |
| A revalidation, which takes no lock, gives the source's name to another node during a rename. The table then moved that node. | A rename moves the nodes that its own thread has found. |
| A rename names a node whose move by rule 2 is unconfirmed. | It stays without a name. |
| The kernel marks a rename's destination as removed although another mount has renamed it in time. | That node loses its name. |

A reply is pending until its thread sends another request, ends, or sleeps in another system call. The first condition alone would refuse the move for as long as the program that made the directory
waits for its job. A timeout would prove nothing. A refused move costs only what rule 2 repairs: the directory gets a new node.

Before release 0.3, that test passed 160 runs, eight at a time on a loaded machine: 80 with each kind of mount.
