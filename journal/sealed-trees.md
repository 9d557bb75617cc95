# Sealed trees: caching in mounts without making writers wait

## Problem

A mount of 0.1 cached nothing. `import pandas, scipy.stats` sent 9,121 requests every time and took 6 times as long as on ext4. From 20,000 hosts
that is 182 million requests, or over seven minutes of the whole cluster.

## Design

A tree that cannot change needs no invalidation, so its owner declares it read-only, and only `unseal` ever waits for a mount. Each inode has a mark,
in a record that every change reads anyway. A mount caches a tree while its session is a recorded holder, and gives the kernel timeouts of 2 s. The kernel
starts a timeout when the caller processes the reply, so the mount releases a tree only after it has seen each caller do that, and 2 s more have passed.

## Results

`tests/benchmarks/sealed_tree_benchmark.py` on a conda prefix of 14,756 paths at `/software/env`, with a local cluster of three servers on an idle
32-core virtual machine (Linux 6.18). The median and range of three alternating runs of 0.1 and aa1537b, in seconds. Each repeated run starts after the
kernel's timeouts have expired. The floor is libfuse's `passthrough_ll -o cache=always`, which neither polls nor lets a timeout expire.

| | `import pandas, scipy.stats` | `ls -lR` | `du` | `find` |
| --- | --- | --- | --- | --- |
| ext4 | 2.15 (2.12 to 2.18) | 0.14 (0.13 to 0.19) | 0.06 | 0.03 (0.03 to 0.04) |
| Floor | 2.84 (2.70 to 3.74) | 0.78 (0.62 to 0.83) | 0.58 (0.49 to 0.61) | 0.57 (0.49 to 0.60) |
| 0.1 | 8.74 (8.44 to 9.09) | 10.8 (9.9 to 10.8) | 6.40 (6.40 to 6.56) | 2.20 (2.04 to 2.67) |
| Unsealed | 14.4 (13.8 to 15.4) | 20.4 (19.1 to 21.2) | 8.29 (8.19 to 8.89) | 2.60 (2.29 to 2.62) |
| Sealed, first run | 5.94 (5.48 to 5.95) | 5.25 (4.91 to 5.48) | Follows `ls` | Follows `ls` |
| Sealed, repeated | 4.65 (4.64 to 5.42) | 4.33 (4.19 to 4.38) | 1.02 (0.98 to 1.10) | 0.27 (0.26 to 0.30) |
| Requests of 0.1 | 10,716 | 20,340 | 19,377 | 5,502 |
| Requests, first run | 1,641 | 2,235 | | |
| Requests, repeated | 106 (9 to 112) | 7 | 1 (0 to 1) | 0 (0 to 61) |

- The walks meet their target, half of 0.1's time: 0.40, 0.16 and 0.12. The import meets its target of 2% of the requests, with 1%.
- **The import misses its target of 2 times ext4, with 2.2 (2.1 to 2.6).** The floor is 1.3.
- Unsealed trees were 1.2 to 1.9 times slower than in 0.1. We blamed aa1537b's lack of polling for a single caller, but they [are still slower](mount-call-costs.md#result) with it.
- `seal` took 1.3 s, of which 1 s is the wait for open writers, and `unseal` 3.1 to 3.5 s. Each makes one mutation per inode.

## What the import still pays

It makes 6,200 calls with an absolute path in the mount. For each, the kernel checks the search permission of `/` and `/software`. It has one timeout for all
attributes of an inode, and an ancestor's times can change, so both checks reach the mount process, which uses 1.3 s of CPU time per import. `ls -lR` pays the
same; `du` and `find` use directory descriptors. A timeout for the ancestors would make `stat /software` return old times, in an unsealed directory.

Five alternating runs on another machine, which was overloaded (load average 115 on 32 cores), so the ratios to ext4 do not compare with those above:

| design | repeated import, s |
| --- | --- |
| ext4 | 3.54 (2.97 to 5.07) |
| 0.1 | 9.91 (9.21 to 10.50) |
| Sealed, two ancestors in the mount | 4.42 (3.78 to 5.12) |
| The same, and the mount may poll for a single caller (a9a9a30); no core was idle | 4.86 (4.15 to 6.03) |
| Sealed, no ancestor: a mount with `--subtree /software/env` | 3.52 (3.44 to 3.65) |

So the manual recommends `--subtree`.

Polling does not close the gap on an idle machine either. At 201dee3, with a prefix of 5,962 paths, three repeated imports took 3.17, 2.87 and 2.90 s against 1.15, 1.16 and 1.45 s on ext4:
2.5 times (2.0 to 2.8), with 7 to 57 requests instead of 8,880. That host runs Python twice as fast as the first one, while the mount's 1.7 s remain. `--subtree` was not measured there.

## Rejected: listings in the kernel

Commit 9b58a59 sets `FOPEN_CACHE_DIR`. In the series on the idle machine, a repeated `find` then took 0.17 s (0.15 to 0.17) instead of 0.27, `du` 0.72
(0.70 to 0.79) instead of 1.02, and `ls -lR` 3.93 (3.63 to 4.83) instead of 4.33. It saves no request to the cluster.

But that cache has no timeout. We opened a directory, stopped its mount process, unsealed the tree, and created a file on another mount. `rewinddir` and
`readdir` then returned the old listing without a request. A pause must not cause a wrong answer, so listings are cached in the mount process only.
`FUSE_AUTO_INVAL_DATA` should make the kernel check the directory first, but it applies to the whole mount, where it costs a request for each cached `read`.

## Rejected: short leases on unsealed trees

Commit 9b58a59 also has two prototypes, and `tests/benchmarks/lease_benchmark.py`. Both let the kernel cache every name, absent name and attribute.
In the first, nobody waits. In the second, a mutation returns after the other mounts' leases on its directory and inode have expired. The lease table is in shared
memory, so its grants are free, and its figures are a best case. The median and range of three alternating runs in seconds, at load averages of 65 to 115:

| job | no lease | 100 ms | 1 s | 100 ms, writers wait | requests: no lease; 100 ms |
| --- | --- | --- | --- | --- | --- |
| The import | 11.4 (8.4 to 11.6) | 5.3 (3.9 to 5.8) | 5.4 (4.4 to 5.7) | 5.9 (3.9 to 6.7) | 10,608; 3,803 |
| Snakemake, 41 jobs | 4.8 (3.9 to 6.3) | 4.2 (2.8 to 4.2) | 4.4 (2.5 to 5.1) | 4.0 (2.4 to 5.2) | 3,201; 1,450 |
| `cmake` and `make -j4` of GoogleTest | 14.2 (9.8 to 16.1) | 12.9 (9.0 to 14.7) | 13.0 (7.6 to 13.6) | 12.8 (8.0 to 13.7) | 4,189; 2,757 |
| `git clone`, 500 files | 3.8 (2.6 to 5.0) | 4.3 (2.2 to 4.4) | 3.7 (1.9 to 4.8) | 3.5 (1.9 to 4.6) | 3,655; 4,123 |
| `git status` | 0.40 (0.37 to 0.55) | 0.20 (0.15 to 0.23) | 0.19 (0.19 to 0.23) | 0.23 (0.15 to 0.23) | 993; 651 |
| Two mounts create 20 files each in one directory | 0.14 (0.10 to 0.22) | 0.14 (0.12 to 0.14) | 0.15 (0.13 to 0.16) | **2.12** (2.08 to 2.24) | 126; 173 |
| Of 20 new marker files, those that a polling mount misses | 0 | **20** | **20** | 0 | |

Leases halve the time of jobs that only read, on one host. The import is the one that matters, and a seal leaves 1% of its requests where a lease leaves 36%.
Jobs that write gain at most 17% in the median, and those that mostly create send more requests. With a second host, a lease either hides a finished task's
output, or makes creates in a shared directory 15 times slower, which is Canopy's main job. Neither is kept.
