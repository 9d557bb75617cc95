# Serving a caller on its own core

[A later design](mount-requests.md) follows only reads and writes, and has replaced the several followers.

## Problem

A `stat` at depth 7 is 15 FUSE requests, and each wakes two threads. On a virtual machine a wakeup of an idle core costs far more than the request. One mount also served only 2,600 such calls a second,
whether from 4 or 64 processes, on a machine that was 85% idle. Those 64 processes slowed another user's `stat` from 1 ms to over 30.

All times are from an otherwise idle virtual machine with 32 AMD EPYC vCPUs and Linux 6.18. FUSE over io_uring was not tried: the development machine has it disabled.

## The floor

A trivial file system (not kept) answered those 15 requests. Cells are µs of elapsed and of CPU time per call, the rounded median of six runs. With "a round trip", the first request sleeps for 200 µs.

| How workers wait | One caller | With a round trip | 4 such callers | 16 such callers |
| --- | --- | --- | --- | --- |
| In epoll | 1,290, 950 | 720, 530 | 1,340, 1,020 | 2,600, 2,670 |
| Up to four poll | 420, 500 | 650, 540 | 880, 840 | 2,080, 1,330 |
| On the caller's core under `SCHED_IDLE`, switching policy and wakeups for each request | 290, 300 | 550, 360 | 960, 570 | 2,570, 1,150 |
| Callers and workers confined to one core | 140, 140 | 400, 200 | 700, 180 | 2,400, 160 |

The last row is the floor, 9 µs per request, but a mount may not confine its callers. Across cores even this file system needs more than the 600 µs of CPU time that a call in a burst should cost.

**Wrong guess:** that moving the worker to the caller's core suffices. The scheduler then wakes the caller on another, idle core. Only a core that runs nothing but `SCHED_IDLE` threads counts as idle.
In another cgroup the woken caller may not preempt the worker, and `sched_yield` does not cross groups, so a follower that finds no request sleeps pinned.

## Options

Each row adds to the one above. Cells are the range of two or three runs; the last two rows are from a second series. Paths have depth 7.

| Design | `stat`, µs | `ls -lR`, µs per entry | Read of 4 KiB, µs | Calls/s of 4 processes | Of 64 | Another user's `stat` beside them, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Polling | 1,046–1,284 | 1,848–2,006 | 35–39 | 2,513–2,608 | 2,533–3,056 | 30–38 |
| One follower | 685–798 | 1,192–1,552 | 16–18 | 2,338–2,874 | 2,550–3,072 | 30–34 |
| A worker reads before it waits | 767–830 | 1,486–1,524 | 19–22 | 2,226–2,470 | 7,724–9,156 | 8.5–10.6 |
| Four followers and a backlog | 703–831 | 1,440–1,579 | 18–21 | 2,402–4,176 | 2,740–4,532 | 2.6–2.7 |

- **The limit of 2,600 calls/s** was one `epoll_ctl` per request. With requests queued it wakes the next worker, and it did so under a mutex. I had blamed the lock of the node table.
- **The backlog** trades throughput for fairness, so it is used only while several users compete. With eight followers, one run had 5,269 calls/s and 4.0 ms; that is the default on 32 cores.
- **Following fails in bursts.** With 32 mounts and 2,000 callers, 11 to 44% of the starts ended with a cancellation, because other threads take a core that looks idle. At 2,500 creates/s it raised the mounts' CPU time per call
  from 1,450 µs (one run) to 1,820 (two). Following regardless of the load was worse still. So a worker follows only after 32 requests of one thread, or for competing users.
- A follower keeps its policy during short handlers, which saves four system calls per request. That is why it needs the watchdog.
- Polling and following stop while over half of the cores are in use.

## Fewer requests and system calls

- **The check before a change.** `unlinkat`, `mknodat` and `openat` with `O_CREAT` of a single name send a second getattr of their directory, which looks like the start of an identical call.
  [The earlier shortcut](mount-lookups.md#repeated-checks-of-the-entry) was removed because its reply could displace a newer one; [the barrier](bug-former-permissions-after-discarded-reply.md) now repairs that.
  The mount answers from the known attributes, and fetches only if a lookup follows. That saves one request to the cluster per call, and two per `renameat`.
  My first version refetched the wrong path of a `link`, which lost a moved directory's lock; an existing test found it.
- **`/proc`.** An inner getattr of an absolute path takes three system calls instead of seven. Its gain was not timed.
- **Rejected: inspecting a call only once.** A walk can end at a nested mount, and the thread's next call can start in the covered directory, with exactly the predicted request.
- **Rejected: no flush after a read-only open.** The kernel releases `fcntl` locks only through that request.

## Result

The median and range of three runs that alternate with 0.3 (e38ad31, `--passthrough off`). The new columns include this release's changes of the servers and of the contents path; they differ only in the follower. The tree has 197 entries.

| µs per call or entry | 0.3 | New | New, without following |
| --- | --- | --- | --- |
| `stat` at depth 1 | 436 (428–463) | 296 (254–307) | 295 (285–304) |
| `stat` at depth 7 | 1,009 (982–1,044) | 546 (540–647) | 807 (778–840) |
| `ls -lR` | 1,741 (1,555–1,785) | 1,032 (1,016–1,116) | 1,303 (1,198–1,320) |
| `grep -r` | 1,174 (1,137–1,342) | 715 (708–726) | 796 (758–828) |
| `tar -x` | 4,670 (4,384–4,688) | 3,807 (3,535–3,914) | 3,184 (2,858–3,498) |
| `rm -r` | 1,826 (1,619–1,993) | 1,326 (1,300–1,546) | 1,147 (1,098–1,219) |
| Read of 4 KiB | 29 (29–32) | 20 (19–20) | 34 (29–34) |
| Write of 64 KiB | 114 (109–128) | 68 (60–69) | 96 (92–102) |
| Calls/s of 64 processes | 3,176 (3,174–3,227) | 9,842 (9,757–10,122) | 9,732 (9,594–9,787) |
| Another user's `stat`, alone | 1,147 (1,098–1,194) | 692 (649–742) | 1,101 (1,091–1,216) |
| The same beside those 64, ms | 30 (30–34) | 8.0 (8.0–8.0) | 7.9 (7.8–8.4) |
| 32 mounts, 10,000 creates/s: longest write, s | 6.0 (5.4–6.1) | 5.2 (4.6–5.3) | |
| The same: the machine's CPU time | 2,940 (2,899–2,947) | 2,485 (2,458–2,602) | |
| A quarter of that load: longest write, ms | 650 (56–662) | 243 (59–303) | |

## What remains

**Following slows `tar -x` and `rm -r` by 16 to 20%.** Probably most of their replies follow a commit and precede few requests, so that starting and stopping costs more than it saves. Not following after a change was not tried.

**The backlog had no effect in this series,** so 64 processes still slow another user twelvefold. Probably they keep over half of the cores in use, which prevents following; the earlier series allowed three quarters.

**Bursts miss their target by far.** With 32 mounts, 8 servers, 5,000 background calls/s and 10,000 creates/s, every design had a longest write of 4.0 to 7.9 s and took 1,950 to 2,900 µs of the machine's CPU time per call, 70% of it in the mounts.
The machine completes 3,000 to 4,000 creates/s, also with all storage on tmpfs. A third of the busy samples of a profile were wakeups and context switches; no other function had 2%.
The floor above shows that only per-core queues, as in FUSE over io_uring, or kernel caching can remove those. Whether mounts learn of a split as quickly as the library was not measured; they use the same client code.

**A `stat` was reported 22% slower than in 0.3.** Both make the same system calls in the mount, and runs of one design ranged from 405 to 503 µs, so that difference may have been noise.

## Beside the peers

One run of everyday work on Debian's Python library, on an idle machine with 32 vCPUs and Linux 7.3, at cd248659. Canopy has four servers; MooseFS has one copy, and caches names for a second. Times are in ms.

| | Canopy | MooseFS | ceph-fuse |
| --- | --- | --- | --- |
| `tar -x` | 3,228 | 4,006 | 4,632 |
| `ls -lR` on another mount; repeated | 682; 808 | 572; 535 | 5,570; 1,545 |
| `diff -r` on another mount | 1,130 | 1,643 | 3,034 |
| 10 Python imports | 4,555 | 2,541 | 4,156 |
| `git clone` | 3,822 | 4,991 | 4,958 |
| 3 `git status` | 1,427 | 846 | 1,665 |
| 320 tasks: 1 process; 16 | 5,179; 1,150 | 3,898; 518 | 6,099; 1,974 |
| `rm -r` | 2,414 | 1,035 | 4,945 |
| Write and sync 512 MiB; read it on another mount | 730; 408 | 1,786; 753 | 3,107; 966 |

The mount beats ceph-fuse in nine of the ten small-file cases, but takes half its time, the target, in only three.
