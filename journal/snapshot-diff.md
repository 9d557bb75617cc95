# Comparing and checking snapshots

## Problem

`snapshot diff` should take time in proportion to the changes. A create stores no version, so that a burst costs almost nothing with snapshots; the table of versions therefore misses every new file.

## Options

| Design | Verdict |
| --- | --- |
| Walk both trees, and prune unchanged subtrees | Not built. Nothing records that a subtree is unchanged: a create never writes an ancestor, and renamed directories and hard links lie outside its keys. |
| Find the changed directories by their times, and list those | Not built. It reads one record per directory of the cluster, and ten million entries for one create in a large directory. |
| Log each create in an index of changes | Not built. It adds a row to the main job. |
| **Each node of the B+ tree bounds the eras of its records** | Chosen. It is volatile, and costs a create a test of one byte without snapshots. A test with 20 changes among 50,000 records requires that the scan visits under a tenth. |

A record or version is valid for an interval of eras, so the shard returns those whose interval holds exactly one of the two numbers, without any lookup. The same request with no base reads a whole snapshot, or one slot of it.
The client derives paths from the bottom up: a placement names the slot of its directory's inode, and that has the key of its entry. An overflowed placement and a name without a link record fall back to one full scan.

An entry with the same key and inode in both snapshots can still have been renamed, because a later directory may reuse a placement. The parents' inode numbers decide.

The bound never falls, and is only an upper one. So a comparison of two old snapshots also passes over the leaves that have changed since.

## fsck

A full check of 24 snapshots would take 24 times as long. Every invariant that it checks is a sum over records: names against link counts, inodes per number, entries and directories per placement. So it reads the newest snapshot,
and then adds and subtracts the differences. It detects half a rename that leaves a file twice. It cannot detect a lost version of a file with one name, to which nothing refers; the digests of the replicas cover versions.

`snapshot list --retained` sums the versions of each snapshot with the same scan. It reads every stored version, so the plain `list`, which reads only the catalog, omits these sums.

## Verification

The random query simulation compares listings and differences with a model, in both directions, during moves and faults: no mismatch in 640 seeds, half of them with snapshots. Without the wait for deferred entries it fails. It takes no snapshot during
a change, so a scripted test covers the wait for the redo of an earlier era.
