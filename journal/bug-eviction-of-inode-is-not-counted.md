# The eviction of a removed inode was not counted, and its removal stayed listed

Found by a model that tested the operator's tools.

**Symptom.** Of 18,000 listed removals of hard links, about 6,820 could not be restored, while `canopy_trash_evictions_total` was 0.

**Cause.** Each shard evicts its trash entries and its retained inodes by its own limit, but only entries were counted, and `list` read only entries.

**Fix.** An evicted inode counts, unless the same slice of the sweep evicts an entry of it. So a removal can count twice, but none is missed. `list` asks for the inode of each entry, and omits
the entry if that is gone. This costs one request per listed removal. A file with contents stays listed until a mount has deleted its object.
`restore` still reports such an entry with ESTALE, instead of silently choosing an earlier removal of the name.

A model that tested the first version found that `list` hung if the inode of a hard link was on an unavailable shard outside the tree. After 5 s without a response, it now lists the unchecked entries.

**Tests.** `TrashEvictionTest.CountsAndOmitsRemovalWhoseInodeAnotherShardEvicts` and `RecoveryTrashTest.ListsRemovalWhoseInodeIsOnUnavailableShard`.
