# Requests, commits and CPU time of programs on a mount

## Problem

In 0.1, `tar -x`, `cp -a`, `rsync` and `git clone` took 38 to 132 times as long as on ext4, and a cached read 17 times. A caller at 210 stats/s kept a third of a core polling.
The targets were half of 0.1's time for those programs, and 1.5 times the data directory's time for the read.

## Result

**The programs miss their target. `rsync`, `git clone` and unsealed reads are slower than in 0.1.** `mount_benchmark.py --files 400` on an idle 32-core virtual machine, at 201dee3.
Cells are the median and range of three alternating runs; 0.1's first run was disturbed by its host. The floor is described below.

| ms per file or call | 0.1 | Now | Floor | ext4 | Now / 0.1 | Requests | Commits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tar -x` | 6.4 (6.2 to 9.4) | 5.8 (5.3 to 6.4) | 0.79 | 0.07 | 0.90 | 6.5, 5.5 | 5.2, 4.2 |
| `cp -a` | 5.9 (5.4 to 10.2) | 4.8 (4.7 to 5.6) | 0.99 | 0.07 | 0.82 | 7.6, 5.6 | 4.2, 3.2 |
| `rsync -a` | 10.1 (9.3 to 17.9) | 11.6 (11.2 to 12.3) | 1.6 | 0.23 | 1.15 | 16.3, 16.9 | 6.7, 7.2 |
| `git clone` | 5.2 (5.1 to 6.5) | 6.3 (6.3 to 6.5) | 1.7 | 0.44 | 1.21 | 6.3, 6.4 | 2.4, 2.4 |
| `ls -lR` | 0.70 (0.54 to 0.79) | 1.03 (0.96 to 1.08) | | | 1.48 | 1.3, 1.3 | 0, 0 |
| `stat` at depth 10 | 0.74 (0.72 to 0.90) | 1.63 (1.32 to 1.72) | | | 2.18 | 1, 1 | 0, 0 |
| `rename` in the working directory | 2.2 (2.1 to 3.0) | 1.8 (1.8 to 2.0) | | | 0.85 | 3, 3 | 1, 1 |
| Create and close an empty file | 1.3 (1.1 to 1.5) | 3.4 (3.2 to 3.5) | | | 2.71 | 2, 3 | 1, 2 |

- **Wrong guess:** that the lack of polling had made unsealed reads slower. They still are, with equal requests to the cluster. What differs is the kernel's getattr before each lookup, for which the mount
  reads `/proc` again. That is the price of [right permissions](mount-permissions.md); its two parts were not timed separately.
- An empty file's second commit ends the registration that its create has made, after `close` has returned. Without that registration a small file would need three. With passthrough the empty file also gets an object,
  and these 200 files each create one of the objects' 256 directories.
- With `--polling off`, the mount's CPU time per file of the four programs is 2.3, 2.2, 4.3 and 3.1 ms instead of 5.1, 4.8, 11.1 and 5.7. Their elapsed time was not recorded.

| Change | Requests saved |
| --- | --- |
| [Repeated checks of a directory](mount-lookups.md#repeated-checks-of-the-entry) need no request. | Four per file of `rsync` |
| An `fstat` after a write sends only the settlement. | One per file of `git clone` |
| The probe for a remaining mapping repeats for 2.5 ms. The kernel can send a release before the closing thread has dropped the object, and each `stat` then cost a settlement for up to 4 s. | Up to three per file of `rsync`, depending on timing |

## The first measurements

These preceded those changes, did not poll for a single caller, and are rough: `mount_benchmark.py --files 100` ran on 32 cores with a load average near 100 from other work. Cells are the median and range of three
alternating runs. The floor is libfuse's `passthrough_ll` example with `cache=never,default_permissions`.

| | 0.1 | Now | Now, objects on tmpfs | Floor | ext4 | Now / 0.1 |
| --- | --- | --- | --- | --- | --- | --- |
| `tar -x`, ms per file | 13.2 (11.7 to 14.7) | 12.6 (8.5 to 16.7) | 12.2 (10.3 to 18.1) | 4.8 (3.9 to 6.4) | 0.2 (0.2 to 0.4) | 0.95 |
| `cp -a`, ms per file | 14.0 (12.2 to 14.7) | 9.8 (8.9 to 12.3) | 8.9 (8.7 to 10.3) | 2.2 (0.9 to 2.8) | 0.3 (0.2 to 0.5) | 0.70 |
| `rsync -a`, ms per file | 19.6 (19.0 to 20.9) | 26.4 (20.7 to 27.1) | 24.9 (21.9 to 27.0) | 6.2 (5.2 to 7.2) | 1.1 (0.8 to 1.1) | 1.34 |
| `git clone`, ms per file | 12.7 (10.9 to 14.3) | 20.0 (19.3 to 21.2) | 18.6 (18.3 to 25.6) | 10.0 (8.9 to 14.8) | 1.6 (1.4 to 3.1) | 1.57 |
| Cached read of 4 KiB, µs | 92.5 (30.1 to 138.8) | 4.9 (2.2 to 5.1) | 10.7 (2.4 to 17.0) | 16.7 (14.1 to 18.6) | 2.6 (1.8 to 3.9) | 0.05 |

The read row is too noisy for a ratio. In 15 alternating passes of one process over 64 MiB, a read took 1.38 µs (1.07 to 3.65) on the mount and 1.21 µs (0.87 to 3.00) in the data directory: 1.14 times, including Python's overhead.

| Per file or call: 0.1, now | Requests | Commits | CPU of the mount, µs |
| --- | --- | --- | --- |
| `tar -x` | 6.7, 5.7 | 5.3, 4.3 | 2114, 1715 |
| `cp -a` | 7.8, 5.8 | 4.3, 3.3 | 2231, 1793 |
| `rsync -a` | 16.0, 22.9 | 6.3, 6.5 | 3665, 4412 |
| `git clone` | 11.5, 14.6 | 3.4, 4.3 | 3223, 4552 |
| Create and close an empty file | 2.0, 4.0 | 1.0, 2.0 | 498, 1206 |
| `rename` in the working directory | 3.0, 6.0 | 1.0, 1.0 | 488, 777 |
| `stat` at depth 10, every 5 ms | 1.0, 1.0 | 0.0, 0.0 | 567, 756 |

Each of these programs has one call outstanding, and each call that changes something waits for its commit. Halving the time needs about half of the round trips.

## Designs

| Design | Outcome |
| --- | --- |
| 0.1: the servers check permissions, and a `close` publishes the size | The first column. It gave [wrong answers](mount-permissions.md). |
| The kernel checks permissions, and a `utimes` or `chmod` carries the [settlement](mount-contents.md) (chosen) | Saves `tar` and `cp` a commit. It costs `rsync` requests, because a getattr within a call [looks like](mount-lookups.md) the start of another. |
| A new file keeps its writer through a `chmod` before the first write (chosen) | Three commits instead of five for that sequence. |
| Poll while calls are frequent (chosen) | A caller that pauses over 2 ms between calls causes no polling. |
| Poll only while another request is in progress (51ad0ff, reverted) | Chosen on the overloaded machine, where polling for one caller took 2.4 times the CPU time and saved at most 8% of the time. That was the wrong machine: polling backs off there. On an idle one, [unsealed reads](sealed-trees.md#results) took 1.2 to 1.9 times as long as in 0.1, although polling is not the only cause. |
| Return from `chmod`, `chown` and `utimes` before their commit | Not built. Another mount could read an outdated attribute, and a crash could lose a change that had returned. |

## Very small files in the inode

Not built. Two substitutes were measured.

- **Cost.** An extended attribute stood for the contents of 6,000 files. Resident memory per file and replica grew by about 380 bytes for a value of 2 or 64 bytes, and by 860 for 300 bytes.
  That is one small run, and includes buffers and retry records. The lower bound is the contents themselves: 300 bytes raise a file's 108 bytes to 408.
- **Gain.** Objects on tmpfs stood for contents that cost the data directory nothing: the third column above. No request or commit is saved. On NFS a small file would save
  [four requests](mount-contents.md#objects), whose time was not measured.

So contents stay in the data directory. Memory limits the number of files, an empty marker already costs NFS nothing, and a file that outgrows its inode would need a second transfer of authority between mounts.

## Against ceph-fuse

`canopy bench replay --no-cluster --mount` ran `task-directories` on four mounts of each system, alternately, with seeds 1 to 3, on the same busy machine: 64 clients, 100 background operations/s,
and a burst of 500 creates/s of 300 bytes for 3 s. CephFS 16.2.15 had one active MDS and three OSDs, and `mds_early_reply` was set to false at run time. Canopy had three servers and a local
data directory, so only CephFS replicated the contents. Every result and final tree was right.

| ms | ceph-fuse | Canopy |
| --- | --- | --- |
| Median read | 29.7, 19.2, 24.8 | 3.0, 2.9, 3.5 |
| Median write | 87.6, 53.3, 75.3 | 12.5, 11.8, 14.0 |
| Longest write | 693, 584, 603 | 51, 46, 58 |
