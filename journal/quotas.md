# Quotas: measure instead of count

## Problem

In a trial as a new site, one directory filled the data directory, and another project's write failed with ENOSPC. `du` through a mount took 8 s for 16,200
paths. A quota must not slow a burst, which is spread over many shards within milliseconds.

## Options

Only the last was built, so the others have no measurements.

| Option | Why not, or why |
| --- | --- |
| A counter in the quota root | Every create of a burst becomes a transaction on one record. |
| Counters or budgets per shard | The smallest overshoot. But a file has no parent, so each inode needs its quota's id; a rename across roots must then rewrite a tree or fail with EXDEV; and each commit, handoff, restore and salvage must keep the counters exact. |
| Sum the key range of the root | A renamed directory keeps its placement, so a tree is not one range. |
| Scan the tree repeatedly | No state can drift: the next scan corrects the effect of any rename, crash or restore. Nested quotas need no code. The overshoot and the idle work grow with the tree. |

The last cost matters at 2 billion files: at a few million entries per second, one scanning thread needs some ten minutes for a pass over all of them.
Dividing the roots among the servers needs no new format, because reports are fenced by a version. Counters would be the step after that.

## Details

- A request by handle resolves no ancestors, so each directory has a flag that says whether to read its parent. The flag is only a hint: the walk follows the
  real parents, so an outdated flag never causes EDQUOT. `mkdir` and `rename` set it, and a scan corrects the directories below a renamed one.
- The usage is a separate record. A write of the root's inode revokes the grants of all shards of a burst, so that happens only when a limit is crossed.
- A listing from cookie 0 is atomic across shards and may pause writes for 240 ms. The first scan therefore began at cookie 1, which omits a name with the
  hash 0. It now uses `QueryKind::kPartialPage`.
- The scans run in a server, not in the controller. A server sees in its own memory whether the registry exists, so a cluster without quotas sends no request.
