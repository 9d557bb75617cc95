# Quotas: count instead of measure

## Problem

Releases 0.2 and 0.3 scanned each tree repeatedly ([below](#the-scans-of-02-and-03)). In a model's trial as a new site, a limit of 1,000 files admitted 56,959 and one of 10 MiB admitted 700 MiB.
Overwriting the one large file of a full quota failed after the truncation, which lost both versions. Hard links, renamed trees and preallocated blocks escaped.

## What is counted

| Option | Why not, or why |
| --- | --- |
| Charge the ancestors at each operation, and correct a rename by a scan at a consistent cut | Not built. The correction is exact only if the scan covers the whole quota, not just the renamed tree. A failover loses a cut, and only four can be open. Hard links still need a count per inode and quota. |
| Counters per directory and shard | Not built. A handoff must split them, and a directory that spans shards cannot change its quota in one step. |
| **Each name stores its quotas, and its inode sums them** | Usage is a function of single records, so it follows from a write's old and new value at one place. No operation has a hook that can miss a case. A recount is an idempotent walk that needs no cut. It costs about 13 bytes per file, and a new quota rewrites each inode once. |

The deciding shard logs the difference with the operation, and reports it exactly once. A snapshot adds the reports that are parked or in flight, as it does with redo, so a backup's ledgers are exact.
A quota's id is its root's inode number, and an absent ledger equals a zero one. So ledgers have no life cycle, and there is no registry and no limit on their number.

A recount's only durable state is a mark in the top directory. A durable queue of directories would have resumed faster, but needs a transaction per directory and flow control.
The volatile walk misses a directory that is renamed from its unvisited to its visited part. So a directory that leaves a marked tree gets a mark too, also within one quota.

## How the limit is enforced

`QuotaBurstTest` sends 50,000 creates/s to 48 shards, 1.5 times the limit. The two rejected designs were patches of `compute_grant`.

| Design | Files at a limit of 1,000 | At 10,000 | At 10,000, with a failover of the ledger | Reports at 10,000 | Longest create at 10,000 |
| --- | --- | --- | --- | --- | --- |
| No credit: report every 100 ms, and stop all shards at the limit | all 1,500 | 10,407 | 13,422 | 1,073 | 26 ms |
| Ask the ledger for each file | 1,000 | 10,000 | 10,000 | 10,384 | 112 ms |
| **Credit, in smaller pieces near the limit** | 1,000 | 10,000 | 10,000 | 2,632 | 26 ms |

The onset, from `canopy_simulated_replay --servers 64 --profile data-center --quota N`, with 2,000 clients, a background of 5,000 operations/s and one burst. Each value is the mean of five seeds.

| Design | Limit | `flat-empty`: onset p99.9, ms | Packets per operation | `task-directories`: onset | Packets |
| --- | --- | --- | --- | --- | --- |
| No quota | | 4.15 | 11.58 | 4.08 | 9.63 |
| Ask the ledger for each file | 10⁹ | 4,519 | 49.67 | 3,457 | 59.92 |
| Credit | 10⁹ | 5.13 | 11.71 | 5.39 | 9.74 |
| Credit | 100,000 | 5.51 | 11.89 | 5.42 | 9.92 |
| The exporter also passes each importer 1/128 of its credit | 10⁹ | 4.22 | 11.70 | 4.15 | 9.73 |
| The same | 100,000 | 4.61 | 11.89 | 4.54 | 9.92 |
| **1/64** | 100,000 | 4.40 | 11.89 | 4.23 | 9.92 |

Single seeds of the last row range from 3.98 to 4.61 ms, and those without a quota from 3.68 to 4.45. The simulator charges no time for the lookup or for encoding a record twice.
`shard_benchmark` has `create_in_quota` and `create_beside_quota` for that.

- A report states the sender's whole credit, and voids the answers to its earlier reports. So credit needs no log, no sequence of grants and no recovery.
- The first version voided those answers whole. A shard whose commits took longer than the timeout of a poll then sent a new report for each poll, and got only answers to the previous one: a create at the limit
  waited without end. The random simulation with `--features` found that. Now only the grant is void, and the result of the poll counts (`QuotaTest.ShardThatIsSlowerThanThePollTimeoutGetsItsAnswers`).
- A refusal needs a poll of all shards that began after the call arrived. Sending frees at once would not do, because the caller's next request can overtake them.
- A poll that overlaps the end of a recount can see the end without the last pages. So it reports any recount that it has seen, and the caller polls again.
- The first version let a large need bypass the cap on credit for good. A model that tested quotas had a nested quota refuse the call, and then failed the ledger over: the tree reached 190%.
  Now a shard returns the excess with its next report, and a ledger's new owner grants a large need only after its first poll.
- All ledgers start in one slot, and the balancer can divide it. One beside each root would fail together with its tree, but a file knows only the root's number.

## An unreachable shard

The goal was that nobody waits for an unreachable holder of credit, or is refused because of one. Three cases fell short of it.

| Case | Kind | Outcome |
| --- | --- | --- |
| A poll waits 100 ms for a silent shard, once | A bounded wait | Stays. A shorter timeout would write off the credit of shards that are only slow, and overshoot the limit without any fault. |
| A shard frees space, and goes silent before its next periodic report | A wrong EDQUOT, even in an empty tree, until it returns | Fixed. The log entry of the removal holds the report, if the shard's unreported frees exceed its share of 5% of a limit, or if the tree is above 80%. |
| The ledger's shard is down, or the remover cannot reach it | An unbounded wait; a refusal | Forced. The cut-off side cannot tell a full tree from an empty one, so it must wait, refuse, or admit without a bound. A removal that waited for the ledger would only move the wait. |

Such a report has no ticket while an answer is pending. Otherwise each removal would void that answer, and a series of them would starve the creates of its shard.
`UnreachableRemoverTest` and `QuotaTest.UnreachableLedgerDelaysOnlyCallsBeyondTheCredit` cover the last two rows.

## The ancestor lookup

Quotas and the trash each copied a flag down the tree, and a rename could not update it. Now both read the ancestors through grants, and cache the result like a path.
The root inode says whether the cluster has ever had a policy, so that other clusters read nothing else.

The first guess was that a grant of the root is always at hand. After a failover it is not, and `HandleLifetimeTest` showed a rename by handle that waited for the root's shard in a cluster without quotas.
Now an operation in a directory that counts in no quota does not wait for a grant. That is safe because a recount corrects a directory before it reads its entries.

## The mount

Reserving bytes ahead of each file would refuse writes early: 1,000 open files with 16 MiB each look like 16 GB. So a mount reports sizes that it has reached, and only a single call of over 16 MiB reserves.
The reported size is stored in the inode until the next settlement, so renames, links and a crash of the mount need no further code.

## The scans of 0.2 and 0.3

### Problem

In a trial as a new site, one directory filled the data directory, and another project's write failed with ENOSPC. `du` through a mount took 8 s for 16,200
paths. A quota must not slow a burst, which is spread over many shards within milliseconds.

### Options

Only the last was built, so the others have no measurements.

| Option | Why not, or why |
| --- | --- |
| A counter in the quota root | Every create of a burst becomes a transaction on one record. |
| Counters or budgets per shard | The smallest overshoot. But a file has no parent, so each inode needs its quota's id; a rename across roots must then rewrite a tree or fail with EXDEV; and each commit, handoff, restore and salvage must keep the counters exact. |
| Sum the key range of the root | A renamed directory keeps its placement, so a tree is not one range. |
| Scan the tree repeatedly | No state can drift: the next scan corrects the effect of any rename, crash or restore. Nested quotas need no code. The overshoot and the idle work grow with the tree. |

The last cost matters at 2 billion files: at a million entries per second, one scanning thread would need half an hour for a pass over all of them.
Dividing the roots among the servers needs no new format, because reports are fenced by a version. Counters would be the step after that.

### Details

- A request by handle resolves no ancestors, so each directory has a flag that says whether to read its parent. The flag is only a hint: the walk follows the
  real parents, so an outdated flag never causes EDQUOT. `mkdir` and `rename` set it, and a scan corrects the directories below a renamed one.
- The usage is a separate record. A write of the root's inode revokes the grants of all shards of a burst, so that happens only when a limit is crossed.
- A listing from cookie 0 is atomic across shards and may pause writes for 240 ms. The first scan therefore began at cookie 1, which omits a name with the
  hash 0. It now uses `QueryKind::kPartialPage`.
- The scans run in a server, not in the controller. A server sees in its own memory whether the registry exists, so a cluster without quotas sends no request.

### Measurements

Four servers on a machine with 32 cores and a load average of 65 to 110, so these are rough. The tree has 1.1 million entries, 100,000 of them directories.

| Command | Seconds |
| --- | --- |
| `fs du` | 1.86, 1.42, 1.14 |
| `fs find`, alternating with it | 2.15, 1.97, 1.98 |
| `fs du` on a quota root | 0.03 |
| The first `quota set`; `quota remove` | 6.1; 6.6 |

That is 0.6 to 1.0 million entries per second, below the target of several million. A scan needs one request per directory, and these hold 11 entries each.

One burst of `task-directories` at 50,000 creates/s, alternately without and with a quota on `/`, in one growing cluster:

| | No quota | Quota |
| --- | --- | --- |
| CPU µs per operation | 24.1, 24.1, 28.9 | 23.3, 25.2, 23.7 |
| Median write, ms | 22, 24, 44 | 21, 26, 44 |
| Onset p99.9, ms | 84, 136, 150 | 182, 127, 395 |
| Longest write, ms | 457, 351, 655 | 241, 340, 590 |

The CPU time does not differ, but the onset looked worse with a quota. `tests/benchmarks/feature_benchmark.py` at b6967a7, with 16 servers on an idle machine and three alternating runs, did not confirm that:

| | No quota | Quota |
| --- | --- | --- |
| Onset p99.9, ms | 11.5, 7.6, 10.6 | 10.0, 7.4, 10.2 |
| Longest write, ms | 16.6, 28.3, 13.5 | 21.0, 15.2, 15.3 |
| Median write, ms | 2.77, 2.73, 2.73 | 2.75, 2.70, 2.75 |
| CPU µs per operation | 66.3, 63.7, 62.5 | 61.1, 59.1, 59.5 |

Why the CPU time per operation is lower with a quota was not investigated.

## The bounds in the simulator

In the simulator, a burst of 50,000 creates/s over 48 shards stops exactly at limits of 1,000 and 10,000 files, also during moves and failovers, and 1 and 7 files later after a power loss. A quota delays its onset by 2 to 6%.

Outside quotas, one growing write of a mount waits 2 s in an outage, and one of each further file about 0.1 s.
