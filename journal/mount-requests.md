# Fewer and cheaper requests in a burst through mounts

## Problem

With 32 mounts, 8 servers, 2,000 callers, 5,000 background calls/s and a burst of 10,000 creates/s of `task-directories` on one machine, writes waited for 5 to 6 s. A call cost the machine 2,300 to 2,500 µs of CPU time.
The targets are 300 ms and 600 µs. The same trace through the library costs 600 µs, most of it the servers' polling, and its longest write takes 30 to 42 ms.

All figures are single runs on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and Linux 6.18, unless they say otherwise. Its kernel packs threads onto few vCPUs (`sched_vcpu_pack=15`), and an interrupt to another vCPU costs its sender about 20 µs.
FUSE over io_uring and the kernel's `wake_here` parameter were disabled, and were not tried.

## Where the time went

µs of CPU time per call, from profiles of the whole machine. A call is 0.43 creates of 300 bytes on average.

| | Before | After |
| --- | --- | --- |
| The callers | 473 | 171 |
| The servers | 466 | 320 |
| The mounts | 1,639 | 915 |
| In them: user mode | 438 | 242 |
| Reads and writes of the device, with the wakeups of the callers | 455 | 222 |
| Context switches, other wakeups, `epoll` and futexes | 383 | 145 |
| Inspecting callers | 200 | 73 |
| Creating objects on ext4, which has no journal there and so searches for recently deleted inodes | 47 to 135 | 136 |
| FUSE requests; context switches | 13.6; 50 | 10.1; 35 |

**Wrong guess:** that the cost of a FUSE request explained the collapse. A third of that load, with half of the cores idle, still had a median write of 74 ms, and the profile had as much time below lookups as below prefetches.
The table of prefetches was indexed by the thread id modulo 1,024. Threads that start together and are dealt to 32 mounts collide in pairs there, so concurrent calls evicted each other's results and then sent a request to the cluster for each component.
More concurrency caused more requests. The table now hashes the id, and keeps 16 threads in each bucket.

## Changes

| Build | Median write, ms | Longest, ms | CPU time per call, µs |
| --- | --- | --- | --- |
| Before | 2,834 | 6,103 | 2,322 |
| One active worker | 2,474 and 3,834 | 5,281 and 7,152 | 2,531 and 2,656 |
| The same with `SCHED_BATCH`; with 60 µs of yielding before each sleep | 3,555; 3,981 | 6,752; 7,287 | 2,649; 2,640 |
| The same with each mount started on one core | 586 | 2,421 | 1,536 |
| The new table, search timeouts and confinement | 22 and 28 | 1,687 and 2,265 | 1,396 and 1,401 |
| Those without search timeouts | 225 | 2,610 | 1,565 |
| Those without confinement | 203 | 1,498 | 1,444 |
| **The result:** several active workers, confinement below 1.2 instead of 1.5 cores, and other changes of the servers | 111 and 255 | 1,352 and 1,722 | 1,330 and 1,375 |
| The same with a time slice of 100 µs (`sched_setattr`) | 233 and 276 | 2,064 and 2,342 | 1,350 and 1,394 |
| The same, and changes overtake the steps of paths | 190 and 322 | 1,727 and 1,808 | 1,359 and 1,377 |

The three series ran on different machines of that kind. The machine is still nearly saturated, so the median varies widely; why it was lower in the second series is unknown.
At a third of the load, without confinement, the longest write fell from 1,145 to 50 ms.

### Search timeouts

The kernel sends a lookup for each directory of a path, and then a getattr to check its search permission. The lookup's reply has the same attributes, so a timeout on it saves the getattr and the inspection of the caller: a `stat` at depth 7 takes 9 requests instead of 15, and 419 µs instead of 578.
[That was rejected before](mount-lookups.md#repeated-checks-of-the-entry), because a process in such a directory would read outdated attributes, "and the mount cannot know that there is none". It can: with no entry timeouts, it sees the lookup by which each reference to a directory is obtained.

| A call that | Effect on the directory |
| --- | --- |
| Only looks up a name in it, by a path without ".", ".." or a symlink | Gets a timeout, unless the directory has an ACL, a changed mode or owner, or root squash could refuse the search |
| Ends there, or has another path | Suspends timeouts until the thread's next different call, or until `/proc` shows it outside the call |
| May ascend | The same for the parent of each directory whose getattr it sends |
| Opens it, is `chdir`, has `O_PATH`, is unknown or untraceable, or makes an unpredicted lookup | Disables timeouts until the kernel forgets the node. Likewise for its parent, which ".." reaches without a request from a file system that is mounted on it. |

A suspension first invalidates the attributes, which takes no lock and discards replies in flight. So no answer depends on a clock, and `MountSearchTimeoutTest` extends each timeout to an hour.
Closing a directory does not enable timeouts again, because a reopen of `/proc/self/fd/N` with `O_PATH` sends no request. So listed directories gain nothing, and neither do `git status`, `ls -lR` or Python's imports.

### One active worker

While one worker is about to read the device, input wakes no other. **By itself that gained nothing** (second row): most wakeups are those of callers, and of threads that await the cluster. It is the base of the following.

- **Fairness.** While several users are active, workers empty the device into a backlog, where users take turns. That no longer depends on following or on idle cores. Beside 64 processes, another user's `stat` takes 2.5 ms instead of 8.5, and 0.67 alone.
- **Wrong guess: one worker is enough until 4 requests queue.** A reply costs its worker the interrupt, so one worker serves about 50,000 requests a second, and 64 processes fell from 9,400 calls/s to 5,100. A worker that is awake anyway now stays active, and on an idle host two queued requests wake another. That gives 12,000 calls/s.
- **Following** slowed `tar -x`, `git clone`, `rm -r` and the tasks by 13 to 33% when it started for sequences of 4 requests, and with 8 its gains were within the noise. It now starts only after 32 requests without a wait, as in reads and writes of a large file.
- The thread that awaits the cluster's socket no longer holds the client's lock while it sleeps, so other threads send their requests themselves. Not timed by itself.

### Confinement

On a busy host, a mount with concurrent calls confines its threads to one core while that core suffices. It saves only 3% of the CPU time, but the median write fell from 203 to 22 ms.
Beside 32 spinning processes, 16 callers made 2,778 calls/s instead of 1,378.

### Distinct callers

**Mounts did not trigger a split as the library does.** Through the library the burst caused 6 moves by the burst policy, and through mounts none, only later ones by heat. That policy counts the writes of clients that have sent nothing for 10 ms.
A mount is one client, and its lookup just before a create used up that flag. Now the first change of each calling thread in 10 ms carries it. Such a request also fetches the recent hot moves.
**Its effect is unproven:** this burst still causes only moves by heat. Probably the directory lock keeps its start below the policy's 8,000 writes/s. Mounts learned of moves as well as the library before: 0.015 against 0.012 forwards per call.

## Not built

| Design | Gain | Why not |
| --- | --- | --- |
| Entry timeouts for inner directories, which the first getattr of each call validates | About 3 of the remaining 10 requests | An entry cannot be revoked without its parent's lock, and a revocation does not discard a reply in flight. So each call with a symlink, an unknown call, or one that ends at such a directory would wait for a timeout, or disable them. The `NodeTable` would also miss the source of a rename. |
| A timeout for the last component | 1 request of a `stat` | Of two concurrent replies the kernel keeps the first, whose size and times can precede the other call. |
| Pinning a caller to the worker's core during its path | Most of the cost of each request | A walk that ends early, or a killed mount, would leave the caller pinned. |
| Fibers instead of threads that await the cluster | About 80 µs per call, estimated | A fiber would have to change threads when another one blocks, and compilers keep the address of `errno` across calls. |

## What remains

The longest write is probably the last `mkdir` of a mount's 62 callers. They all start within 200 ms in one directory, whose lock the kernel holds for each commit, so it takes 62 times the latency of a change on the nearly saturated machine.
With the library's 1.1 ms per commit and two requests under that lock, the floor is about 150 ms. Ten requests per call at 60 µs each leave no room for the target of 600 µs.

In [everyday work](../docs/comparison.md#everyday-work-on-a-mount), the mount takes half of ceph-fuse's time in one case of ten on this kind of machine, and more than ceph-fuse in three.
[An earlier run](mount-core-locality.md#beside-the-peers) on Linux 7.3 was better. The former build did not run that benchmark here. With a smaller tree, in the first series, it took per entry 5,586 µs for `tar -x`, 1,124 for `ls -lR` and 1,366 for `rm -r`, against 3,869, 1,137 and 1,191 now.

## Thresholds and costs in 0.4

Each directory of a path costs two requests from the kernel. On root's mount it costs one if no program on this host has opened or entered it or a subdirectory, it has no ACL, and the path has no symlink, `.` or `..`.
If the requests of several users queue, the users take turns. A request that blocks unexpectedly can delay the others by 8 ms.

While at least half of the host's cores are idle, and unless `--polling` is `off`:

- A mount with `CAP_SYS_NICE` serves a lone caller's consecutive reads or writes on that caller's core. Another caller's first request can then wait for 2 ms.
- Otherwise, while calls are mostly under 2 ms apart, it polls for up to 0.3 ms for the next call, on one core in eight and at most four.
- It polls for up to 1.5 ms for a response.

On a busier host, a mount with concurrent calls confines its threads to one of its allowed cores, as long as that core suffices. The affinity of its main thread decides which cores are allowed.

| Call | Cost |
| --- | --- |
| `statfs` | One round trip more |
| Overwriting a file | Two commits, and three with `O_TRUNC`. One more for the truncation of an empty file, and for the first change of a file that was imported, or created on a network file system. |
| A change of the size while other mounts write at offsets | One announcement to them |
