# Path lookups through a mount

## Problem

An operation that has returned on one mount must be seen by the next call on any other, and no server may wait for a client, which rules out
leases. Yet a deep path should cost one request, while the kernel looks up one component at a time and does not say which one is the last.

## Options

The first three were rejected on paper, not built.

1. **Cache directory entries in the kernel, verify the path with each request, and return ESTALE on a mismatch.** This was the plan. It gives wrong answers
   whenever the kernel ends a call without a request. After another mount has renamed or replaced a cached directory, `open(O_PATH)` succeeds, so `cp` would
   write into the renamed directory; `unlink` and `open(O_WRONLY)` fail with EISDIR, and `readlink` with EINVAL. Also, `fstat` of a directory looks like `stat`, and is not retried after ESTALE.
2. **The same with `default_permissions`.** It adds a getattr per component, which cannot be told from a `stat` and so would gather the directory's times from all its shards.
3. **Cache nothing, and prefetch the path that the thread used last.** Two requests per call, and a prefetch that is longer than the real path could answer the thread's next call.
4. **Cache nothing, and read the path from the caller** (`/proc/TID/syscall` and `process_vm_readv`). The first lookup sends all of it and gets each component's inode.
   Later lookups of that thread consume the results if directory and name match. Chosen: the path is only a prediction, cold paths cost one request too, and working
   directories and descriptors need no special case.

That design let a result answer the thread's next request within 10 ms, on the guess that the kernel abandons a walk only at a nested mount point. The guess was wrong:
`open("parent/file/", O_CREAT)` and an `unlink` on a read-only mount also end before the last lookup. A later `stat` then got the leftover in 25 and 50 of 50 rounds.

## Binding a result to its system call

The mount now needs `default_permissions` ([mount-permissions.md](mount-permissions.md)), so a getattr of the directory precedes each lookup.

| Option | Outcome |
| --- | --- |
| Compare `/proc/TID/syscall` before each use | Confuses two calls with the same registers and path, as in a polling loop. |
| Also require the predicted order of requests | Fails after an abandoned walk if `dup2` or an outer symlink makes an identical call start in the middle of the old path. |
| A counter that shows a return to user mode | There is none: context switches and CPU time do not show it. |
| Leases | Right, but they make writers wait, and depend on clocks. |
| Discard the results at the one request with which every call starts (chosen) | That request is the getattr of the directory where the path enters the mount. |

The mount finds that directory, the entry, by resolving the outer part of the path from `/proc/TID/root`, `cwd` or `fd` with `RESOLVE_CACHED`, which never waits for a file system.
A request uses a result only if the system call and the entry are unchanged, and it is not a getattr of the entry. Its own call has then sent such a getattr, which fetched the result.
No timer remains. What is left is a program that races with itself: a second thread must switch the call's working directory or buffer away and back while the call runs.

The same resolution solves a second problem. A permission check and a `stat` send the same getattr, but only the `stat` needs a directory's times, which are gathered from all of
its shards. The earlier guess of where the mount starts, by the first matching name, is wrong for `/data/current`, a symlink to `/mnt/data`.

- **Wrong guess:** a getattr is not the last one if a predicted lookup in that directory follows. `stat("/mnt/outputs/..")` ends at its entry, which looks like a new call, and returned
  an old mtime. A `stat` now resolves its whole path at the first request, and gathers times for its target only.
- **Unbounded wait.** `/proc/TID/syscall` says "running" until the caller sleeps, which an asynchronous caller never does. The mount gives up after 8,000 reads and [10 ms of its CPU time](bug-preempted-caller-is-untraceable.md), and fetches each component.

Requests to the cluster per call, counted by the server over 200 calls. Paths have ten components; the calls marked "at" have one, and a directory descriptor.

| Call | 0.1 | Now | 0.1 without `CAP_SYS_PTRACE` | Now without it |
| --- | --- | --- | --- | --- |
| `stat`, `open` | 1 | 1 | 11 | 21 |
| `stat` through a relative symlink, or with one `..` | 2 | 2 | 12 | 23, 24 |
| `stat` through an absolute symlink | 2 | 3 | 13 | 25 |
| `fstatat` | 1 | 1 | 2 | 3 |
| `chmod` | 2 | 2 | 11 | 21 |
| `mkdir` | 2 | 2 | 11 | 22 |
| `mkdirat`, `unlinkat` | 2 | 3 | 2 | 4 |
| `rename` | 3 | 4 | 21 | 43 |
| `renameat` | 3 | 6 | 3 | 7 |

The additional requests are getattrs of the entry in the middle of a call, such as the check of the write permission. They look like the start of an identical call.
The kernel also sends twice as many requests to the mount per component.

## Repeated checks of the entry

Wrong guess: that those getattrs cannot be saved. For a single name, the kernel's sequence is fixed once the mode permits the change, so `ExpectedChecks` answers them from the call's first fetch.
`mkdirat` and `unlinkat` are back at 2 requests, `renameat` at 3, and the `openat` of a new file at 2 instead of 3.

| Risk | Rule |
| --- | --- |
| Outdated attributes refuse a call. | They are reused only if they permit the change by the caller's uid or primary group alone, without an ACL. |
| They permit a change. | The servers compare them with the inode, as for [every change](mount-permissions.md#the-approval). |
| A loop of `mkdir` that gets EEXIST looks like one call. | A check is expected only after the lookup result that leads to the change. |
| A read-only mount or a security module ends the call there anyway. | An identical call then sends a lookup instead of the change. That lookup goes to the cluster and checks the search permission again. |
| In that case the kernel briefly holds old attributes, which a concurrent call's check [could use](mount-permissions.md#what-the-kernel-decides-alone). | Not prevented. A check is expected for only 100 ms. |

**Removed again** because of the last row: it was never observed, but it permits a decision on outdated attributes that the kernel does not force. The design is in 44bc30d.
The times in [the call costs](mount-call-costs.md) and [the bursts through mounts](mount-bursts.md) were measured with it, so calls on single names then took one to three requests more. [A later design](mount-core-locality.md#fewer-requests-and-system-calls) saves most of them again.

Rejected on paper: an attribute timeout of one tick for the inner directories of a path, which would halve the kernel's requests. A process that works in such a directory, or below it, could read
outdated attributes, and the mount cannot know that there is none. [That was wrong.](mount-requests.md#search-timeouts) Omitting `/proc` for a getattr that follows its directory's lookup fails if a mount point covers that directory.

## Listings

An offset is 62 bits of the name hash, so a reply that ended between two names with one hash skipped the rest of them: 2,339 of 20,000 were listed. Counting positions instead would repeat or
skip names when entries are removed. An offset between such names is now an index into a table of the open directory, which holds the last name. Other listings need no state.

## Cost

These are the first measurements, without `default_permissions`; [mount-latency.md](mount-latency.md) continues them.

Each component is still a round trip from the kernel to the mount process. A Snakemake variant-calling pipeline causes about 35,000 reads in that process.

All times below are rough: four servers and the mounts ran at the lowest priority on a 32-core virtual machine whose load average from other work was 35 to 97.
The runs alternated.

| Pipeline, seconds | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Local ext4 | 12.1 | 13.9 | 12.8 | 15.2 | 13.7 | 14.0 |
| Mount | 18.7 | 23.9 | 24.2 | 27.6 | 22.8 | 22.2 |
| Mount with polling | 19.9 | 23.1 | 30.4 | 26.0 | 26.0 | 25.2 |

The mount takes 1.5 to 1.9 times as long, and misses the goal of 1.5.

- **Wrong guess: commits dominate.** With the servers' logs on tmpfs the runs took 24.5, 23.9 and 31.4 s, against 16.3, 13.9 and 13.9 s locally.
- **Failed: polling `/dev/fuse` for 200 µs before sleeping.** A profile of the mount process has 36% of its time in two scheduler functions, so this was meant to save one wakeup per component.
  The pipeline did not gain, and a deep `stat` went from 0.5–0.6 ms to 1.8–3.9 ms. It was not tried on an idle machine.
- **Not tried:** sending requests from the FUSE threads. That would save two thread handoffs per request.

mdtest with 8 ranks on 4 mounts and 300 files per rank (`-F -N 1`), in operations per second over three runs, at a load average of about 95:

| Mode | Create | Stat | Read | Remove |
| --- | --- | --- | --- | --- |
| Easy (`-u -L`) | 547–717 | 1,749–2,383 | 1,816–2,169 | 597–727 |
| Hard (`-w 3901 -e 3901 -X`) | 292–317 | 1,775–2,494 | 1,598–1,868 | 490–609 |
