# Timestamps while a clock is wrong

## Problem

Release 0.1 took times from an unbounded hybrid logical clock. One server whose clock read next year, even for a moment, passed that
time to every shard in its next message. The value is logged, so all timestamps then stood still in the future, at 1 ns per
operation, until the calendar caught up. A client could add ten minutes.

## Options

| Option | Result |
| --- | --- |
| Only bound what a shard accepts from others | The wrong server's own shard still stamps 1/N of all files, and keeps the value after a failover. |
| A server with a wrong clock exits | Turns a cosmetic fault into an outage, and a stopped server still has to be detected first. |
| The controllers distribute the time | Timestamps would depend on the control plane, which operations must outlast. |
| The median of a server and its replicas' peers, and a bound | Chosen. One wrong clock changes no timestamp, not even on its own server. |

A sample is an interval: the peer's wall time minus the local monotonic times of the query and of the reply. A one-way sample would
make a server that resumes from a pause distrust its own, right clock. The local clock is used whenever it lies inside the median's
interval, so on one machine a timestamp is never before the call. A new primary waits for one sample, which arrives with its seal quorum.
Of two middle values the earlier counts, because a time that is too early is corrected by the next sample, and one that is too late is stored.

The cost is one query per second to each of about four peers, and a second clock reading per batch of requests.

## A cluster that is already in the future

The same state follows from 0.1 with one wrong clock, and from any release if most clocks were wrong.

| Option | Why not |
| --- | --- |
| Continue from the advanced time | Keeps the order of old and new files, but every new file is wrong for a year, and rsync's comparison of whole seconds misses changes. |
| Advance at half speed until the calendar catches up | Two years instead of one. |
| Rewrite the stored times | Needs a cluster-wide barrier for grants, locks and redo in flight; and mounts order replies by ctime. |
| Step the shard's clock back, and floor each inode's times | Chosen. |

The hybrid clock had been doing five other jobs, and each needed its own rule once it could go back:

| Job | Rule now |
| --- | --- |
| ctime rises with each change | The later of the clock and the old ctime plus 1 ns. |
| A change of an entry supersedes the directory's explicit mtime | The later of the clock and the directory's ctime plus 1 ns. |
| An explicit mtime supersedes the shards' directory times | `utimensat` of a directory reads them first: one gather if it spans shards. |
| Two entries of one inode differ | They hold the inode's ctime. |
| Transaction ids are unique | They include the number of steps back in this epoch. |

What remains needs at least two wrong clocks, or 0.1: if one shard's part of a directory's time is in the future, a create on another
shard does not change that directory's ctime. ([The mtime is corrected](bug-corrected-clock-keeps-directory-mtime.md).) And the erasure of a removed directory's parts
is asynchronous, so a directory that is made again under the same name while it is in flight can briefly show the old one's future time, or lose its own. That follows
from the code; no simulation has hit it. A marker in the slot, which would force a unique placement, would close it at the cost of a read in every `rmdir`.

## Checks

`ClockTest` shifts one clock by 30 s and by a year in both directions, with a restart and with a peer down. Every random simulation
requires that no ctime falls, and that none is more than 300 ms ahead of the second fastest server's clock. In 4,000 seeds with 1,049 clock jumps, shards stepped back 362 times.
On real processes, a cluster that 0.1 had advanced by a year gave new files the right time after the upgrade, also on a server whose clock was a year ahead.
A monotonic clock that runs fast carries its server's median along until the next sample, so the check allows what such clocks gained.
