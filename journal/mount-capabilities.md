# The kernel's pages and size under write capabilities

## Problem

[Write capabilities](write-capabilities.md) order the changes that reach a mount. But the kernel also acts by itself: it stores to mapped pages, derives an append's offset from its cached size,
splits one system call into several requests, and zeroes pages some time after a reply. Release 0.3 let every mount write at once and [repaired the consequences](mount-page-writeback.md),
with a copy of each page, tokens and locks on the storage. That left 19 open bugs that lost data.

## Decision

| Rule | Mechanism |
| --- | --- |
| With an `O_RDWR` descriptor, pages exist only under the exclusive capability. | Mappings are invisible, but each page enters through a fill. So whole pages are written back, and one from a lost grant fails with EIO. |
| A capability changes hands only between system calls. | A request that may have a next part makes the recall take the inode lock. Smaller appends and small mappings need none. |
| No reply changes the size while pages can be dirty. | A `NOTIFY_STORE` from a null buffer raises it, and the mount's own `statx` lowers it. Other replies are discarded. |
| A request that may derive from an outdated size destroys nothing. | The mount tracks the interval of sizes that a call can have read. Only a write inside it, and not at the end of the file, is traced. Untraceable, it fails with ESTALE unless it fills a hole. |

A prototype with two mounts in one process established these rules on Linux 6.1 and 6.18, and gave the same results on 7.3. Its ablations:

| Without | Result |
| --- | --- |
| Serving a blocked fill after 1 ms | Deadlock. Serving every fill at once never finished a recall. |
| The inode lock in a recall | 170 of 201 large appends were split. |
| The refusal | 413 of 18,265 racing `RWF_APPEND` writes were lost. |
| Announcements of the size | Half of the untraceable appends in turns failed. |
| `FUSE_ASYNC_DIO` | io_uring reads repeated bytes. With it, the parts of a write arrive together, so `WriteOrder` sorts them. |

Passthrough is gone, because nothing revokes its mappings. In the prototype, a 4 KiB read of local storage ran at 95 MiB/s instead of 2,945.

## Where the mount differs from the prototype

| Prototype | Mount | Reason |
| --- | --- | --- |
| Keeps a descriptor per open file | Opens one with `O_PATH` per use | A release is asynchronous, so `umount` after a `close` would fail. |
| Locks the inode with `lseek(SEEK_END)` | With `fchownat(-1, -1)`, whose setattr it refuses | That needs no open and no permission. |
| Asks the kernel for its size before each reply | Tracks it, also per node between opens | A create, write and close make no call of the mount's own. |
| Takes the exclusive capability for `chmod` | Replies with the kernel's size, and defers a raise | `link` has the same kind of reply, and must not wait for a mount. |
| Recalls all pages for any write | Yields the written range | 103 of 20,817 direct reads into a mapping were lost, which 0.3 kept. A limit of eight yields per grant saved their two commits each, but lost the read at the ninth write. |
| Refuses `RWF_NOAPPEND` | Writes at the offset, once the kernel has confirmed that its size differs | |

The prototype's mode for kernels before 6.6 had untraced zeros in place of appended bytes. By the source, a cached write can come between a reply that lowers the size and the kernel's zeroing.
The mount now drops those pages afterwards. That cause is inferred, not reproduced.

## Costs

Replies and notifications to the kernel per small file, counted with `strace` over 100 files, against 0.3 with `--passthrough off`. No times have been compared.

| Calls | 0.3 | Now |
| --- | --- | --- |
| Create, write, close | 8 | 8 |
| The same with `O_RDWR` and `fchmod` | 12 | 9 |
| Open, read, close | 11 | 9 |
| Open with `O_TRUNC`, write, close | 13 | 11 |
| Python's `open(..., "ab")`, write, close | 15 | 12 |

None starts a thread. An announcement costs its recipient one, and a wait for the inode lock until a write has shown that the mount can trace its callers.

The prototype's estimate was 1,700 new lines for 3,000 deleted ones. In fact `src/fuse` has grown from 14,500 lines to about 16,200 with this change: the estimate omitted yields, notices, resumption and a size that is not in shared memory.

## Wrong guesses

- **A last close can always end the grant.** It gave up while a yield was in progress. No recall reaches a closed file, so other mounts waited for good. The close now waits.
- **A write's handler may read the caller's memory.** A fault can wait for a grant with the `mmap_lock` held, and that grant for the handler. It now reads only the registers,
  so `io_submit` counts as untraceable.
- **The truncation of `O_TRUNC` names its descriptor.** It does not, so its settlement ended the registration, and the mount missed announcements.
- **An announcement may lower the size at once.** The kernel then waited for a page whose fill waited for the announcing mount, which extended the file again. The fill had to fail, with SIGBUS.
  A waiting fill now defers the lowering until it has the grant.
- **Before 6.6, `O_RDWR|O_APPEND` can stay cached, as in 0.3.** The kernel copies such an append to its outdated size while the request waits for a grant. In most rounds of the model, readers saw those bytes
  or a store to that page failed. Such a descriptor now has `direct_io`, and the mount evicts the pages of other cached appends before it waits.
- **A cycle of inode locks needs a waiting grant on each mount.** With two mounts on one host, it can lead through one process. So every recall has a timeout.
