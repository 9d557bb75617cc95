# One full stop instead of code for old programs

**Problem.** Release 0.3 ran beside servers and mounts of 0.2. A model that reviewed the cluster counted the cost: about 160 lines of branches and 300 of tests, five known issues
that only mixed versions could trigger, and, worst, a ban on new inode fields, because 0.2 refuses an inode with one. That ban had reverted one fix of the trash and blocked another.
Twice a transaction had moved forever between servers that read its records in different orders.

| Option | Result |
| --- | --- |
| Keep 0.2 and 0.3 as peers | Link records and capabilities would each take two releases. |
| Keep only old mounts | They ignore capabilities, so the servers could promise nothing about contents. |
| **Accept only protocol 8** | One full stop. Version negotiation stays for later releases. |

**What had to stay,** although its comment named 0.2:

- `kBypassTrash` shares its bit with `kWithUsage`. A stored transaction carries that bit.
- The decoder of a pin whose path embeds its placement, trash ids that say nothing about the inode, and sessions and locks without a key tag: all are stored.
- A read's move to a contended record still counts as a failure, which bounds its moves.
- `read_lease_ms` is accepted and ignored, because an unknown key in a configuration file is an error.

The record of long session timeouts in the cluster map also served only mounts of 0.2, whose leases had no limit. It is deleted, except for its position in the encoding of `ShardEntry`.

**The archive of 0.3** has a handoff, a rename, a link and an unlink by handle in its outboxes. The recipe for 0.1, which killed the receiver, left none of them:

- `subtree move` now needs two answers from every shard before its handoff. Servers are stopped in turn to hold the command between those steps.
- A transaction does not leave for a disconnected shard. The receiver is stopped with SIGSTOP, and killed later. The first guess, that the shard had been silent for too long, was wrong.
- A rename across shards moves the inode too. Only a link and an unlink leave a name on one shard and its inode on another.

The longest retention period is 3,650 days, so the archive's removals expire in late 2036, and `Release03DataTest` will then need an earlier clock.
