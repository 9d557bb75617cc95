# One random workload with mounts, the trash, quotas and seals

**Problem.** Sessions, capabilities, the trash, quotas and seals each had a random test. None met another, a cold start or the linearizability check, because the checker models none of them.

## Options

| Option | Why not, or why |
| --- | --- |
| Model them in the checker | An expiry, an eviction, a recount and a session's end happen without a call, so each would be a further unknown in the search. Not built. |
| **Apply the policies to the checked tree, and drop the refused calls** | A trash, a quota and a seal change no result except by a refusal. Dropping a refused call from the history requires that it had no effect. |
| **One exact model per mount, in a tree that the checker skips** | A restore and an open file do change results. With one caller per tree, a map predicts each of them. Only the log is shared. |

The last two run together as `--features`. It is a flag, so that the existing seeds keep their runs. A seed takes about 1 s of CPU time in an unoptimized build.

## What it found

| Seeds | Cause |
| --- | --- |
| About 1 in 100 | [A divided session partition](bug-divided-session-partition-stalls-mount.md), which another test had shown only once |
| 1 in 800 with `--recovery` | A slow shard [never accepted the answer of a poll](quotas.md). It took only two slow disks to repeat that with default settings. |
| 1 in 1,300 | [The scan for orphans looped](bug-orphan-scan-loops-in-divided-slot.md). I first took it for a lost request, because reads mark no trace point of their own. |

## What failed

- With a retained log of 100 bytes, a joining backup repeats its snapshot after each session renewal, and is never ready. These runs retain at least 4,000 bytes.
- A symlink led the operator's seal to the root. A tree that stays sealed below the root now makes that fail.
- Reading a sealed tree of 31 levels path by path took over a minute with a cache of two grants. The paths are now read concurrently.
- An object's random salt determined the key of its trash entry, and so the run. The simulated mount now uses a fixed one.
  The reclaimer's timeout of 3 s per page still reads the real clock, so a run on a stalled machine can differ.
