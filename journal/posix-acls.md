# POSIX ACLs

## The problem

A file with `group::---,group:2002:rw` arrived through `tar --acls` as mode 0660: the denied group could read it, and the allowed one could not.
ACLs had to be enforced without slowing a tree that has none.

## On the servers

An ACL is an xattr of its inode. Grants, handoffs, transactions and backups carry whole inodes, and a write revokes grants and invalidates the
path cache. So path search across shards needed no protocol change, only a branch in `check_access`.

The owner, mask and other entries are stored as 0, and filled in from the mode. No code that changes a mode needs to know about ACLs.

A mount needs the ACL of every path component. These options were considered; only the last was built.

| In a reply | Consequence |
| --- | --- |
| A flag | One more round trip per component. |
| The ACL | A lookup of 2,048 names could return 8 MB, and each retry record would hold a copy. |
| A 63-bit digest | The mount fetches each distinct ACL once, and that cache is never outdated. It is from SHA-256, because with xxHash a user could construct a permissive ACL with the digest of another's. |

An inode without ACLs has the same bytes as before. The new field would have added a byte to each reply, so `Attributes` now omits trailing zeros.
A default ACL overrides the umask, and only the server knows whether one exists at the create. The mount sends the masked mode, and the removed bits in
the existing field `limit`.

## In the mount

With `FUSE_POSIX_ACL`, the kernel drops its cached ACL at every permission check with expired attributes, which here is every check outside
a sealed tree. It then asks for it again, unless the caller is the owner. And once `getxattr` stops returning EOPNOTSUPP, `ls -l` resolves each
entry a second time. Both costs apply without any ACL, and the flag cannot change after the mount. Without the flag, the kernel refuses what only an ACL grants.
Reporting a wider mode to permission checks was rejected, because the kernel shares that mode with concurrent `stat` calls.

So both designs exist, as `--acl full` and `--acl restrict`. Five alternating rounds on one cluster, on a machine with a load average of 80 on 32 cores;
median and range. Only the direction is reliable.

| Tree | Call | `restrict` | `full` |
| --- | --- | --- | --- |
| No ACLs | `stat` below six directories of another user, µs | 667 (658–850) | 721 (678–1,074) |
| No ACLs | `ls -l` of 200 files, ms | 89 (71–98) | 135 (91–159) |
| ACLs on five of them, and on the files | `stat`, µs | 979 (937–1,141) | 686 (549–1,093) |
| The same | `ls -l`, ms | 147 (133–153) | 138 (112–161) |

`restrict` adds no request to a tree without ACLs, and was the default until that [proved unsafe](bug-acl-ignored-for-fifo-and-socket.md). With ACLs it is slower, probably because it reads the caller's groups from `/proc`
for each component.

A burst under a default ACL computes one SHA-256 per create. `tests/benchmarks/feature_benchmark.py` at b6967a7, with 16 servers on an idle machine and three alternating runs:

| | No ACL | Default ACL |
| --- | --- | --- |
| Onset p99.9, ms | 11.5, 7.6, 10.6 | 9.7, 8.1, 10.9 |
| Longest write, ms | 16.6, 28.3, 13.5 | 34.6, 46.1, 28.3 |
| Median write, ms | 2.77, 2.73, 2.73 | 2.78, 2.78, 2.73 |
| CPU µs per operation | 66.3, 63.7, 62.5 | 67.1, 64.1, 64.0 |

The onset does not differ, and the CPU time rises by 1 to 2%. The longest write was higher in all three pairs; the cause was not investigated.

A [kernel's approval](mount-permissions.md) now names the digest that the kernel has checked, if it has only ever received one. If it differs from the inode's, the
servers evaluate the ACL for a change, and the mount does for a lookup or an open. A `restrict` mount is the case in which it always differs.

## Tests and mistakes

The history checker's model has its own evaluation and inheritance, and shares the parser. It is compared with ext4 and with a shard, and
judges the random simulations, in which a quarter of the request generators draw ACLs. `mount_acl_test.cc` compares random calls on mounts with ext4.

- The model checked write and search permission of a directory separately. ext4 and the shard both disagreed: one group entry must grant both.
- A `restrict` mount took a `getfacl` as proof that the kernel had checked that ACL, and then let the denied group in. The test of `rsync -A` found it.
- The first version read the caller's system call from `/proc`, to give `fgetxattr` a current ACL. The kernel answers that call from its own
  cache, so this gained nothing and was removed.

## A set-group-ID bit that ext4 keeps

With `CANOPY_ACL_SEED_COUNT=150`, `RandomCallsAgreeWithLocalFileSystem` failed at seed 90: a truncation by a member of the file's group cleared a set-group-ID bit without group execute permission.
Neither ACLs nor `/proc` were the cause. The file's creator was still a [writer](mount-contents.md#set-id-bits), because an empty file is settled after its `close` has returned. That seed failed in 14 of 20 runs before the fix, and in 0 of 20 after it.
