# The page cache of a growing or mapped file

This now applies only without passthrough; see [the later redesign](mount-contents.md). The rules are in `cached_pages.cc`.
[Baselines and recalls](mount-page-writeback.md) have replaced the patching of write-backs in rule 2.

## Problem

The independent check found five defects in file contents. None needs a fault.

| Finding | Evidence | Cause |
| --- | --- | --- |
| Appends are overwritten with zeros while a mapping has the last page dirty | 3 of 12 files | The kernel fills the last page with zeros. When a reply raises the size, it drops that page only afterwards, and writes it back up to the new size. |
| A read at the end of a growing file returns zeros | 1 of 1,203 reads | The same page, read in that interval. |
| A read ends before a published size | 2 of 2,954 reads | `fuse_change_attributes` discards a getattr reply if a local write has completed since the request. |
| Appends of two mounts are mixed | 64 of 3,000 after `F_SETFL`; 76 of 80 at 1 MiB | The page cache splits a write at a page that is not cached, and a request holds 256 pages. |
| Stores to a mapping under `flock` are lost across mounts | 60 of 120 | An unlock did not write back dirty pages. |

The causes are from `fs/fuse` of Linux 6.12, and from one older and one newer revision of `file.c` and `notify.c`. All runs were on Linux 7.3.
Reading the code found a sixth: of two concurrent shared locks, the second returned while the first was still dropping outdated pages.

## Options

| Option | Outcome |
| --- | --- |
| Remove `direct_io` from appends | Not built. It splits all appends, and does not help with another mount's. |
| Invalidate before each reply that raises the size | Not sufficient, by the source: the invalidation makes the kernel discard that reply, so a read would end at the old size. |
| The same, and raise the size by storing the last byte (`FUSE_NOTIFY_STORE`) | Commit b095e7f. It passed the checker's reproductions, but a new test got zeros in 2 reads during 20,000 appends on a loaded machine. Kept for mappings, seeks and older kernels. |
| Passthrough | Not built. It needs Linux 6.9 and `CAP_SYS_ADMIN`, and the mount would see no write, so it could neither publish sizes nor stop I/O after a lock has expired. |
| Also `direct_io` on every description, with `FUSE_DIRECT_IO_ALLOW_MMAP` (chosen) | No zeros. It needs Linux 6.6, and small reads are slower. |

**Wrong guess: invalidation is enough for reads.** `filemap_read` takes references to the pages, then reads the size, then copies. A reader that is preempted after
the first step uses the dropped page with the new size. That explanation was not traced. Nothing tells the mount when such a read has ended, and a store raises the size
before it fills the page. So only a read that bypasses the cache is always right. A mapping is not affected, because the invalidation unmaps the page.

Before 6.6, `direct_io` rules out shared mappings. There only `O_WRONLY | O_APPEND` has it; with plain `O_WRONLY` it would expose every `tail -f` to this race.

## The rules of `open_file_cache.cc`

1. No reply exceeds the kernel's size before the pages are dropped, except that of a write through the cache, which updates its pages in place.
2. An uncached write drops its pages before its reply. Until then, a write-back of an older copy gets the write's bytes. Without that, the first test run lost overwrites.
   A page that was read after the write is left alone; without this exception, a store that answered the write was undone within 3 to 508 writes.
3. An owner that has held an exclusive lock writes back all pages before it unlocks or downgrades. Programs often lock another range than the one that they change.
4. Page reads, write-backs, cached writes and truncations never wait without a timeout for a thread that invalidates, because that thread may be waiting for them.

**A crash during an invalidation.** That thread waits uninterruptibly for a page whose read nobody will answer, and keeps `/dev/fuse` open. Locks already had this risk,
but now every write has it. Without an abort, the first round of `CallsFailWhenMountEndsDuringAppends` hung until `umount -f`. A child process now aborts the
connection through fusectl when the mount dies, and the mount does so itself if its handlers have not ended 2 s after a SIGTERM.

## Cost

Microseconds per call, as the median and range of three alternating runs on an idle machine. The middle design also had `direct_io` on `O_RDWR | O_APPEND`.

| Call | Before | Invalidation | Invalidation and `direct_io` (chosen) |
| --- | --- | --- | --- |
| Append 70 bytes, `O_WRONLY` | 30 (24–30) | 24 (22–29) | 27 (23–30) |
| Append 70 bytes, `O_RDWR` | 43 (40–44) | 23 (21–32) | 27 (21–31) |
| Append with a polling reader | 37 (33–48) | 54 (46–56) | 32 (27–36) |
| Write 4 KiB | 45 (45–73) | 53 (44–67) | 38 (33–39) |
| Write 64 KiB | 101 (100–141) | 134 (124–146) | 81 (72–83) |
| Write 1 MiB | 1,220 (1,170–1,570) | 1,620 (908–1,660) | 600 (458–620) |
| Read 4 KiB | 2.1 (2.1–3.1) | 2.2 (2.1–2.5) | 27 (25–28) |
| Read 64 KiB | 27 (27–40) | 36 (33–47) | 62 (56–64) |
| Read 1 MiB | 554 (425–715) | 608 (433–654) | 356 (275–373) |
| `flock`, read, unlock | 1,410 (1,340–1,590) | 1,480 (1,450–1,790) | 1,820 (1,610–1,990) |
| SQLite insert | 16,000 (13,600–20,900) | 16,600 (16,200–20,600) | 21,300 (15,600–22,700) |
| SQLite insert, WAL | 4,650 (4,460–7,350) | 7,750 (6,330–11,000) | 8,590 (6,690–11,700) |

WAL mode probably pays for rule 3: its index is a shared mapping, which each unlock now writes back and publishes.

| Program, ms | Before | After |
| --- | --- | --- |
| `tar -x` of `src` and `docs` | 4,700 (4,280–4,830) | 4,760 (3,440–5,980) |
| `grep -r` | 687 (634–765) | 561 (484–670) |
| `cp` of an 81 MiB text and its gzip file to the mount | 362 (305–395) | 207 (185–245) |
| `cat` | 74 (64–111) | 53 (52–61) |
| `zcat` | 773 (759–880) | 753 (720–784) |
| `md5sum` | 222 (208–278) | 259 (221–303) |
| `sed` | 174 (155–221) | 401 (398–433) |

Small reads are the price of a right answer. There is no option for the faster design, because an open cannot know whether the file will grow.

## What remains

[The manual](../docs/mount.md#remaining-violations) lists the kernel's limits. `RWF_APPEND` was confirmed to overwrite another mount's append: its request equals that of a `pwrite`.

- The path for older kernels was tested on 7.3 with the feature disabled, not on such a kernel.
- Kernels that write back from a temporary copy, such as 6.12, do not make an invalidation wait for a periodic write-back that has already begun.
  [The mount waits itself](bug-unlock-overtakes-writeback.md).
- A data directory on NFS was not tested. A short read and a `stat` of an open file each revalidate the object's size there.
- The Snakemake and mdtest figures were not measured again.

## Three later fixes

- `sendfile`, `splice` and `copy_file_range` end at the kernel's cached size and never ask for a new one. A granted lock now raises that size. Without an `open`, a `stat` or a lock, the mount gets no request.
- After SIGTERM, a mount that had to abort its connection stayed in the mount table, because libfuse takes an aborted device for a finished unmount. `CallsFailWhenMountEndsDuringAppends` failed in 10 of 48 runs
  under load. With the device replaced by `/dev/null` before the unmount, it passed 96 of 96.
- One append in 2,906 still became zeros. The inferred cause: between the invalidation and the new size, a write-back zeroes the rest of a page that has just been read, and the next one stores those zeros.
  The mount now always raises the size itself, writes back nothing beyond the old size meanwhile, and then drops that page again. With a sleep of 3 ms injected after each invalidation, up to 13 of 503 appends were lost
  before, and none of about 4,400 afterwards. The test suite has no such injection, so it does not cover this window. Each write that extends a file makes three more system calls.
  The first version raised the size with the write's own last byte. After another mount's append that byte belongs elsewhere, and a mapping briefly showed it; it is now read from the object.
