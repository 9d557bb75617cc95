# Review of the last fixes of 0.2

A model that wrote none of the code checked the release at cb477d7, on one loaded machine with a local data directory. It reproduced no loss and no hang.
It found one wrong report and two races. Afterwards, 1a13b1e [fixed the races](mount-contents.md#races-that-the-model-test-found), and ca9c13d made `quota get` read all ancestors.
`df` and the limits keep the [documented](../docs/quotas.md#costs-and-limits) delay, since otherwise every `statfs` and create outside a quota would pay for that walk.

## Findings

**A quota does not show in a tree that was sealed first.** After `subtree seal /z/s` and `quota set /z`, `quota get /z/s/d` says "no quota applies", and `df` shows the data directory.
The tree's files do count. A sealed inode cannot take `kIsBelowQuotaRoot`, and both queries stop at a directory without that flag. With the quota at its limit, a create just after the
unseal succeeded, and one 2 s later failed with EDQUOT. `quota get` is also wrong below a directory that was renamed into the tree, until the next scan.

Two races in `FileWriter::execute_settlement` were found by reading, and not reproduced. In both, a settlement reads an object that has a write which `record_write` has not yet recorded.

- On NFS, if the storage dates that write before the mount's previous unsettled one, the inode keeps the previous write's mtime.
- If the previous unsettled write was root's, and another mount set a set-ID bit that this one has not seen, the bit survives the user's write.

## The fixes

Each commit was read with the code around it.

| Commits | Test | Result |
| --- | --- | --- |
| 0aae73d, 2922bef | Writes, `utimes`, `chmod` and `link` on two mounts, while two threads settle the file with `stat` or `fstat` | 12,831 checks of size, mtime, mode and link count; none failed |
| 517edb2 | The mount cases and pjdfstest below | |
| d7e8c4b | None; it needs NFS | |
| 65da359, 74fe9c9, e052f84, 637778e, 201dee3, 8eba7a8 | Simulator seeds 7000001..7001000 with `--congested`, and 7100001..7101000 without | All passed, with 69,409 withheld probe answers and 218 withheld grants |
| ff9dacf, 970eb57, 7d20f56 | 60,000 histories of up to 14 calls, 15% with an unknown outcome and with shrunk intervals, against the exhaustive definition | The same verdicts: 49,560 accepted, 10,440 violations |
| | 4,117 histories of 300 calls and up to 23 clients. Each accepted order was replayed on a new model, and checked for real-time order and completeness. | 2,480 accepted, each with a valid order; 1,262 violations; 375 inconclusive at a work limit of 300,000 |

The new search passes extend the order only through `replace_suffix`, which checks each call's interval and result. So they can miss an order, but not accept a wrong one.

## Mounts

The 19 Python mount cases pass. pjdfstest at 85a8aea with `fs=EXT4` passes 8,823 of 8,827 checks. Checks 4, 5, 8 and 9 of `rename/24.t` expect a directory's link count to be 2 or 3, and get 1.

## Sealed trees, quotas, ACLs and the trash under faults

Five servers and two mounts with `--acl full` ran the workloads below through the CLI and both mounts. The faults lasted 990 s: 152 kills of one server, 25 more with an emptied disk,
28 of two servers, 27 of all five, and 53 pauses. 10,965 moves completed. No check failed.

| Workload | What it checks | Rounds | Checks |
| --- | --- | --- | --- |
| Seal | EROFS and EBUSY, an unchanged tree, refusal of an outside link, no outdated cache after the unseal; 92 commands were killed and repeated | 109 | 56,993 |
| Seal during creates and renames | Exactly the acknowledged names exist, all are sealed, and nothing outside is | 94 | 376 |
| Four concurrent `seal` and `unseal` commands, also nested | A tree that is listed as sealed is read-only, and all is removable after its unseal | 220 | 1,054 |
| Quota | Exact usage, EDQUOT for six kinds of call and for `write`, a nested quota, a renamed root, `remove` | 184 | 28,534 |
| ACLs of up to 209 entries | 400 random calls by four users per round: each result and the final tree equal those of the local file system | 270 | 108,540 |
| Trash | Each removal is listed once; 12,480 restored names keep inode, contents, xattrs, ACL and mtime; a purge is final; 109 restores were killed and repeated | 545 | 4,174 |
| Two restores, concurrent with each other and a purge | Each restored file is intact, also 45 s later | 392 | 1,678 |

96 runs of `fsck` during the faults were clean, and so was a last one with `--data-directory`. The longest wait for a quota's measurement was 5.8 s.
As a negative control, the ACL workload failed within seconds on mounts with `--acl restrict`.

Not covered: NFS, partitions, power loss, killed mounts, faults of etcd and the controllers, and expiry or eviction in a trash. Client keys and `--acl restrict` were checked only without faults.

## The pass after the last fix

Another model that wrote none of the code made one pass at 16105ea, at a load average of 30, and found **no wrong answer, loss or hang**.

| Check | Result |
| --- | --- |
| `make check-promises`, seeds 596 and 1799487188 | 1,083,369 calls and 82 faults of 14 kinds, linearizable without an unknown outcome; 1,202 rounds on mounts, with 17 crashes each of mounts and servers |
| The mount cases; pjdfstest | As above |
| Seven imports of 43,374 entries: 1 to 256 threads, killed imports, a killed server, and EDQUOT | Each tree equals the source |
| Reading 1a13b1e, ca9c13d and the faster import | No defect |

Not covered: NFS, and `import --adopt`.
