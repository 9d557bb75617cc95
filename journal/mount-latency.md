# The latency of a call through a mount

## Problem

On an idle machine the Snakemake pipeline took 22.9 s on a mount and 13.0 s on ext4 (one run each, concurrently), so load was not the cause of
the miss in [mount-lookups.md](mount-lookups.md). A `statfs`, which never leaves the host, took 110 µs, and an `fstat`, which is one request, 550 µs.
Neither does more than a few microseconds of work. The rest is wakeups: this virtual machine halts an idle core at once, and waking it goes through the host.

A `stat` of depth N woke a thread 2(N + 1) times for the kernel's requests, and six times for the one request to the cluster: the client's thread, the primary,
a backup for the epoch's confirmation, the primary, the client's thread and the FUSE thread. Also, libfuse's idle threads wait in FIFO order, so each request went to the coldest one.

## Options

Microseconds per call, two alternating runs of 60 calls, four local servers. Each row adds to the one above.

| Design | `statfs` | `fstat` | `stat`, depth 10 | create, write, close |
| --- | --- | --- | --- | --- |
| `fuse_session_loop_mt` and a client thread | 110, 84 | 511, 388 | 2,172, 1,633 | 5,576, 4,628 |
| A LIFO worker pool, whose workers run the client's event loop | 86, 71 | 402, 320 | 1,512, 1,156 | 3,598, 3,026 |
| Polling `/dev/fuse` for 300 µs after a reply | 26, 40 | 423, 369 | 624, 761 | 2,722, 2,862 |
| Polling the network for 1.5 ms after a request (chosen) | 53, 33 | 271, 285 | 567, 701 | 3,111, 2,530 |

The earlier attempt at polling had failed, probably because libfuse's other threads stayed blocked in `read`, so the kernel still woke one of them for each request.
Here they wait in epoll, and the polling thread takes the descriptor out of that set.

**The cost on a saturated host.** With the mounts, the caller and four busy loops on four cores:

| Design | `fstat` | `stat`, depth 10 | create, write, close |
| --- | --- | --- | --- |
| Original | 338, 554 | 2,062, 1,655 | 3,499, 4,480 |
| New, without polling | 311, 463 | 1,682, 620 | 3,107, 2,606 |
| New, with polling | 602, 365 | 1,345, 1,085 | 4,194, 5,353 |

Backing off after timeouts was not enough, because most polls still succeed there. So a poll that was preempted now disables the next 64. That rule has a unit test, but its gain was not measured.

## Fewer requests

Except for the rename, the earlier counts are derived from the code.

| Call | Before | After | Change |
| --- | --- | --- | --- |
| `stat` of a directory | 2 | 1 | The lookup gathers the times if the system call is a `stat`. |
| `access`, `chdir` | 2 | 1 | Checked against the lookup's attributes. |
| `ls -l`, per entry | 3 | 1 | `security.selinux` fails with EOPNOTSUPP, after which `ls` stops asking. |
| `rename` of two deep paths | 5 | 3 | The source's result is kept while the destination is resolved. |
| `fstat` after a write | 2 | 1 | The publication's response has the attributes. |
| First `read` of a small file | 1 | 0 | The size is compared with the object's. |

This work exposed two calls that end after a lookup without a further request, so that the lookup could answer the thread's next call: `statx` with
`AT_STATX_DONT_SYNC`, and a `rename` that fails with EXDEV. Both are fixed and tested.

## Result

The pipeline took 17.4 s against 12.0 s on ext4 (1.45 times, one run) before the rename change. Half an hour later, with a faster host and newer servers, three alternating
runs took 12.7, 13.4 and 12.4 s against 9.3, 9.9 and 9.3 s (1.32 to 1.36 times). So the margin to the limit of 1.5 depends on the host.

mdtest's create, stat and remove phases reach 4.3 to 30 times the rate of ceph-fuse. Its read phase reaches only 1.6 and 2.6 times, and misses the goal of 3:
each `open` is a request here, whereas CephFS can probably use capabilities that it already holds. More than one polling worker per mount was not tried.

## What remains

A kernel trace of the pipeline, taken before the last three rows above, has 27,600 FUSE requests that take 6.9 s. Of that, 4.1 s are 6,600 lookups that go to the cluster, about one per system call.
Their median depends on how long the machine was idle before: 365 µs after less than 0.1 ms, and 1,133 µs after more than 1 ms. That is mostly the three wakeups in the servers, which a cluster under load does not have.

Not built:

- **Leases,** which would remove most of these requests (the pipeline looks up each path 15 times). A writer would have to wait for a silent client.
- **Polling in the servers.** It would raise their CPU per operation at low load.
- **Answering the lookup before a create with ENOENT, unasked.** It saves a request only for a path of one component, which `tar` and `git` do not use,
  and a wrong ENOENT makes the kernel detach an existing directory from those who work in it.

## Several callers

mdtest's read phase has four callers per mount. An `open` and `close` there are six FUSE requests that wake the caller, and one request to the cluster. A profile of the mount shows
mostly wakeups. These experiments ran the easy read phase twice each, alternately, in thousands of files per second. The host's speed drifted, so each series has its own baseline.

| Design | Series 1 | Series 2 | Decision |
| --- | --- | --- | --- |
| Baseline: one polling thread | 17.7, 17.2 | 16.5, 5.5 | |
| Two polling threads | | 22.0, 10.1 | |
| Four polling threads | 22.7, 23.4 | 23.6, 11.4 | Chosen, as one per eight cores. |
| Threads also poll for their response from the cluster | 16.2, 16.6 | 14.2, 4.9 | No gain. |
| No flush after a read-only open | | 16.2, 16.0 | No gain, and a `close` would keep `fcntl` locks. |
| The kernel caches directories for 60 s | | 24.5, 23.3 | Gives wrong answers; measured as a bound. |

The goal needs about 30, which even the inconsistent cache misses. FUSE over io_uring would answer on the caller's core, but needs libfuse 3.18.

Opens per second at depth 4 on one mount, in three alternating runs:

| Polling threads | One caller | Four callers | CPU of the mount with four | Four callers beside 32 busy loops |
| --- | --- | --- | --- | --- |
| 1 | 2,590, 2,442, 2,114 | 5,197, 5,198, 4,882 | 2.4 cores | 2,023, 1,936, 1,996 |
| 4 | 2,604, 2,338, 2,355 | 8,007, 6,932, 6,631 | 3.4 cores | 1,995, 1,558, 1,816 |

**Two kernel features were off,** because libfuse 3.14 does not pass them on. The mount now sets them in the INIT reply. The times are from three alternating runs, and "after" includes the polling threads.

| Feature | Measurement | Before | After |
| --- | --- | --- | --- |
| `FUSE_PARALLEL_DIROPS` | 8 processes look up 2,000 missing names in their working directory, s | 0.77, 0.63, 0.61 | 0.13, 0.13, 0.14 |
| `FUSE_HANDLE_KILLPRIV` | Requests per file of `tar -x` | 7.5 | 6.5 |
| | `tar -x` of 300 files, s | 1.89, 1.37, 1.47 | 1.51, 1.47, 1.24 |

Wrong guess: that serialized lookups limit mdtest's hard mode. Its last component is prefetched, and the rate was 14,300 without the feature and 14,800 with it.
What remains of `tar -x` is a lookup and five commits per file: the create, the size, the times, the owner and the mode.

**`ls -l`** of 3,000 files stays at one request per entry. It took 1.06, 0.90 and 0.84 s before these changes and 1.28, 0.99 and 0.90 s after. With READDIRPLUS it took 1.07, 0.93 and 0.82 s, because
`ls` still calls `stat`. Letting the kernel keep those attributes for 60 s, which gives wrong answers, reached only 0.91, 0.87 and 0.63 s, probably because each `stat` still looks up the directory.

## Acceptance at 84d124b

| Check | Result |
| --- | --- |
| Pipeline, alternating | 12.7, 13.0 and 11.9 s against 9.1, 8.8 and 9.1 s on ext4 (1.41, 1.47 and 1.30 times), with the expected checksum |
| Pipeline during moves, with the owner killed | The same checksum twice: 375 moves in 12.8 s, and 409 moves in 24.2 s on a busy machine |
| git clone and gc, tar, `rsync -aHX`, `cp -a`, SQLite in WAL mode, cwltool | Output, and contents and attributes read through a second mount, equal to ext4's |
| `rm -rf` of 100,000 files in one directory | Complete, in about 150 s on a busy machine |
| pjdfstest, without moves and during 2,199 | 8,823 of 8,827 checks; the other four are link counts of directories. Without `fs=EXT4` in its configuration it skips 29. |
| mdtest | See `docs/mount.md`. Both systems varied by a factor of up to three between runs. The easy read phase misses the goal, and the hard one met it in 2 of 5 pairs of runs. |

`fsck` was clean after the runs with moves and after the programs.

At a3e2bea, after further fixes to the node ids, pjdfstest (also during 2,466 moves), the programs and the pipeline with a killed owner (359 moves) gave the same results.
The pipeline took 11.6, 12.8 and 11.2 s against 7.5, 9.6 and 9.2 s: 1.55, 1.33 and 1.21 times. So one of the six pairs exceeded the limit of 1.5.
