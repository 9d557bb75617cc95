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

A result could reach a later call only if the kernel abandons a walk without a request, as at a nested mount point, and the thread's very next request, within 10 ms,
continues at that directory and name.

The system call also tells whether the lookup of a FIFO belongs to an `open`. Without `default_permissions` nothing else would check a FIFO's mode.

## Cost

These are the first measurements; [mount-latency.md](mount-latency.md) continues them.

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
