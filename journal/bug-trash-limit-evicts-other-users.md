# One user's excess over `--trash-bytes` evicted the other users' removals (open)

Found by two models, which tested the features together and followed up leads.

**Symptom.** A user removed a file with two links, or one that was still being written, or renamed a directory with old removals into the tree. All recent removals of another user were purged, and the excess stayed.

**Cause.** The ledger counts an inode's current bytes. The plan used the bytes and the time of each removal, so it gave the excess to whoever had removed last, and purged single names, which frees nothing.

**Fix.** The plan works on files, with the bytes of their inodes, and ranks them by when those bytes entered the quota's trash:

| The bytes entered by | Time | Who loses |
| --- | --- | --- |
| The removal of the last name in the quota | The removal's | The remover's oldest files, or else that file |
| Writes after it | The ctime, which the last writer's release now raises | The same |
| A recount | That of the rename or the new quota, in `TrashEntry::added_quotas` | That file |
| A rename of its other name out of the quota, or growth through a name outside | The ctime | That file |

A file that two users have removed is evicted only if it has itself caused the excess. An excess that the listed files do not explain evicts nothing in that round.

**Rejected.** Fair shares would evict a user who was within the limit first. A time of arrival in the inode would be exact in the last row too, but 0.4 refuses such an inode, so the upgrade would need a stop of all servers.
Without it, a file of the last row counts as new again when its outside name's ctime changes. If that happens between another user's excess and the next round, that file is evicted in place of that user's.

**Cost.** A round reads each inode. Most are in their entry's page; a file that was linked or renamed costs one request.

**Tests.** `TrashChargeTest`, `EvictionPlanTest.EvictsNothingForAFileThatTheListingHasMissed`.
