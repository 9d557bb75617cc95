# Undelete on link records

## Problem

Seven known issues of [the first trash](trash.md) remained after dozens of fixes, and a directory could not be renamed into a project that had one.
A review traced them to three facts that the code inferred instead of storing:

| Inferred | Consequence |
| --- | --- |
| Which removals need an inode. The entry and the inode expired independently. | A purge kept contents, an eviction counted twice, `list` had to check each inode, and a Bloom filter of users decided whose share an inode belonged to. |
| Which policy applies. A client copied it into every directory. | EXDEV, also during `enable`, and three walks to repair an interrupted one. |
| How long a directory holds removals. It stored their last expiry. | `rmdir` hid the removals of a trash that 0.2 had disabled. |

## Decisions

Only the chosen options were built, so the others have no measurements.

**An entry is a link.** It counts in `InodeLinks::trash_count`. Purge, expiry and eviction are one transaction, which a shard submits to itself for the last two.
At most 512 are pending, and the sweep waits for them. Requests that wait for a second leave that window, so that one unavailable shard does not stop the sweep.

**The link holds a copy of the removal.** If only the entry's shard counted the bytes, a shard with the inodes of files that were renamed elsewhere could hold
one limit per other shard. With the copy, each shard counts its own records, and either can evict. It replaces a `Retention` of about the same size.

**A removed directory stays until it holds no entry.** The options were:

| Option | Why not, or why |
| --- | --- |
| Store the last expiry, as before, and scan old trashes once (the review's proposal) | With the policy at the top, each rename out of a tree and each `disable` would have to pass that time on. It also ties safety to the clock. |
| Count the entries in the directory's inode | Every removal would write the inode and revoke its grants. |
| **Let the emptiness check of `rmdir` report trash entries** | It visits every segment anyway. It needs no history, so it also covers 0.2. |

No read may follow that probe, so the run that finds an entry marks its transaction, and the next run keeps the directory. A removal that finds none reads and locks no further record.
The check is bounded at 4,096 records per segment, because the slots of an empty directory can hold millions of inodes and forwarding records. Beyond that it answers "maybe",
and the next sweep erases the directory. A purge needs the exact answer. A removed directory gains no entries, so it searches in steps and stores a cursor in the entry.

**One page holds subdirectories and trash entries,** and the client descends by handle. A first draft waited for every lock in the page's range, which a busy directory may always have.
A page now ends before a lock. A mount call that moves to another shard logs its response, so a first page whose range is remote returns only a cursor.

**Old records** need no rewrite for their policy: the decoder drops a copy. A `Retention` becomes the flag `has_old_retention`, which keeps the inode until the link migration has
recorded all entries. The migration erases the entries that have no inode, and the sweep then the inodes that have no entry.

## A quota's limit on its trash

A removal should evict only its own user's earlier ones, which lie on any shard. No index leads to them, and an unlink must not wait for an eviction.

| Option | Why not, or why |
| --- | --- |
| Each shard evicts its part of the excess | A shard with only one user's old removals cannot tell who has caused it. |
| Each sweep sends a summary per user to the ledger | It needs no listing, but a move between two sweeps counts removals twice, which would evict too much. |
| **The ledger's owner lists the tree while the ledger exceeds the limit** | It reuses `ListTrash` and the purge, stores nothing, and evicts at most the excess that the exact counter shows, plus one file per user. |

The latest removals whose bytes add up to the excess have caused it, and each of their users pays that much with its oldest ones.
A first plan never evicted the causing removal itself. The excess of a user without earlier removals would then have passed to whoever removed next.
The cost is one listing of the tree per round, so a round pauses for four times its duration. That was not measured on a large tree.

## Found by the tests

The collector first skipped an entry whose inode was on a silent shard, so as not to lock it during an outage. An idle peer counts as silent too, so such entries never expired in an idle cluster.
The random simulation found that. The check was needless: a transaction already queries a silent shard before it takes a lock.

## What it costs

- A removal needs the root, and once the cluster has had a trash, all ancestors of its directory. They are cached grants, so only a shard's first removal sends a message.
  The first version let a removal by handle wait for the root's shard after a failover, which 0.3 did not. A retransmission now keeps the name provisionally if the owner is silent,
  and the sweep later gives it the [longest period](#a-lost-top-directory). It first applied the policy that it found then, so a `disable` or a rename between the two made the removal final
  (`OutageRemovalTest`). Comparing the ancestors' ctimes with the removal would be exact only with right clocks.
- A salvage that loses a top directory loses its exact policy; see [below](#a-lost-top-directory).
- An eviction was two writes to the store, and is now a transaction. Its CPU time was not measured.

## A lost top directory

Storing the policy once lost it with its directory, and later removals in the surviving subtree were final. Release 0.3 had a copy in every directory.

| Option | Why not, or why |
| --- | --- |
| Recover it from a surviving removal, or from the directory's placement (the first fix) | A tree may have no removal, a removal may be older than a longer period, and a placement shows where a directory was made, not where it was. |
| A second copy at another key | That key can be on the same shard. |
| Every shard stores every policy | Exact, but each user could make all shards store a record, and each `rmdir` of a top would have to reach them. |
| Always give the default period | Too short for some trees, and a cluster that never had a trash would stop freeing space. |
| **Every shard stores the longest period that any trash has had** | One number, which only rises, in the header of each message between shards. A shard that raises it sends all others an empty query. |

The repair gives that period to each directory whose ancestors are lost, and prints a line. It errs only toward keeping: such a tree may get a trash that it never had.
After an upgrade or a restore, the first sweep raises the bound.

Quotas and seals were checked for the same loss. Both end with their top directory, as in 0.3, and neither end destroys data by itself. The repair already reported the unseal; it now also prints a lost quota's limits.

## Not solved

`enable` still [waits for an unavailable shard](bug-trash-enable-waits-for-other-shard.md) that has cached the top directory. That shard may be serving clients, and would make a removal final after the command had succeeded.
A separate policy record would spare the shards that have only resolved a path, but not those that have removed a file, and would add a grant for every ancestor.
