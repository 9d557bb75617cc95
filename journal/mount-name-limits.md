# The wrong answers of names and permissions: what was fixed, and what forces the rest

Release 0.3 listed about 25 known issues in the mount's names and permissions. Most had one of three causes, so I changed those instead of each case.

| Cause | Change | Cost |
| --- | --- | --- |
| The kernel discards a reply, and checks the former mode | [A barrier through `open_by_handle_at`](bug-former-permissions-after-discarded-reply.md) | A thread and about five own requests, once per cached inode whose permissions another client has changed |
| The prefetch guessed which directories a path with dots searches | [A walk of its own](bug-root-not-squashed-after-dots.md) | One round trip per component, only if the mount would refuse the caller a directory on the path |
| The mount gave up when it could not read the caller's system call | It asks the cluster whether [the directory has moved](bug-symlink-ascends-to-former-parent.md) or [the source is gone](bug-no-replace-loser-gets-eexist.md), and [keeps waiting](bug-signal-fails-waiting-mkdir.md) | One round trip per new ctime of a directory that has ever been renamed |

## What remains

Lines are from Linux 6.12.124. NFS is version 4.2 with two mounts of one export on that kernel. ceph-fuse is 16.2.15 on Linux 7.3, with `client_permissions` and ACLs.
Each result is from one run of the same calls; those in parentheses are inferred from the source or the manual.

| Case | What forces it | NFS | ceph-fuse |
| --- | --- | --- | --- |
| Root squash in `access`, `chdir`, a watch, a socket or a FIFO, if the path is unknown | `fuse_perm_getattr` drops the mask (`fs/fuse/dir.c:1506`), so the request equals that of a `stat` | (Right: `ACCESS`) | (Right for `access` and `chdir`.) It checks no FIFO's mode at all. |
| An ACL entry for group 0 denies a squashed caller | The kernel's refusal is final (`dir.c:1568`), and all users share its cached ACL, which `getfacl` reads too | (Right) | (Squashes only on the server) |
| The former permissions, without `CAP_DAC_READ_SEARCH` | `fs/fuse/inode.c:345` discards the reply, and `may_decode_fh` refuses the barrier | Right for a FIFO; (otherwise until the attribute timeout) | Wrong for a FIFO |
| `fchmod` by the new owner | `setattr_prepare` checks the cached owner without a request (`dir.c:1930`) | Right | Right: it has no `default_permissions` |
| `fgetxattr` of an ACL; an untraceable `getxattr` of `..`. Both only without `CAP_DAC_READ_SEARCH` | `__get_acl` answers from its cache (`fs/posix_acl.c:135`). [Preventing that](bug-fgetxattr-returns-former-acl.md) discards replies, which needs the barrier | No POSIX ACLs | Right |
| An untraceable `chown(-1, -1)` of a set-ID file that is open for writing | Its request equals that before a write (`dir.c:2103`) | The same, for any file | Succeeds and removes the bit |
| `access(W_OK)` under a seal | The kernel decides from cached attributes (`dir.c:1560`) | No seals | No seals |
| Names after a stall through an `unseal` | A timeout starts when the caller processes the reply (`dir.c:112`) | (Any name, until its timeout) | (The same) |
| A refused lookup detaches mounts on 6.12 | `fuse_dentry_revalidate` (`dir.c:195`) | (Keeps the dentry) | (The same code) |
| Locks on directories and special files | `fuse_dir_operations` has no lock method (`dir.c:2201`) | The same | The same |
| A moved directory's lock, after an `rmdir`, `mknod` or `rename` of its new path | `__d_unalias` only tries its locks (`fs/dcache.c:2901`), and that lookup is not repeated, so the mount uses a second inode | Kept; (ESTALE if a lock is busy) | Kept; (the same) |
| `getcwd` after a move, and `..` if the dentry cannot move | Both follow dentries (`fs/d_path.c:412`, `fs/namei.c:1979`). A client key [may not learn the new name](bug-parent-path-refused-after-move.md) | Both outdated | Both outdated |
| The errno of a doubly invalid `rename` or `link` | `do_renameat2` and `vfs_link` decide from dentries (`namei.c:5118`, `4757`) | The same | The same |
| ENOENT of a `link` whose source is being replaced | `namei.c:4798`. On ext4, 58,723 of 175,444 such calls failed too | 16 of 67 | Too slow to race: 2 calls in 4 s |
| ESTALE after two replacements | `retry_estale` repeats a call once (`namei.c:4886`) | 2 of 134 | (Keeps the inode) |
| An `O_PATH` descriptor does not keep a file | Its open sends no request (`fs/open.c:914`) | ESTALE | Right |
| A removed directory or FIFO: `fchmod`, and `fstat` after a remote change | [It has no record](bug-removed-inode-has-no-record.md). Succeeding after ESTALE would lose the change if the handle has only expired | ESTALE; the old mode | Right |
| A replaced directory descriptor | `fuse_in_header` identifies neither the system call nor the rest of its path. So [any prefetch](bug-prefetch-answers-later-call.md) reads the caller after the kernel has | (No prefetch) | (No prefetch) |
| An overlay's untraceable caller, after a change of the mode | A request has no capabilities. Trusting the kernel's check after the barrier would let a call that it checked before the `chmod` commit after it | (Ignores capabilities) | (The same) |

ceph-fuse is right for removed inodes and new owners because its server tracks every inode that a client caches, and recalls it. A change then waits for a dead client, which [Canopy forbids](../docs/architecture.md#invariants).
