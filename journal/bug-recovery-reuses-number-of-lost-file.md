# After a restore or a salvage, a new file could get a lost file's inode number (open)

Found by a model that compared the manual with the promises.

**Symptom.** With a clock that had gone back since an earlier restore, new files got the numbers of that cluster's files. The salts kept their contents apart.

**Cause.** Only the clock separates two continuations of one backup. `fsck --settle` raised the counters only above the surplus objects without a salt.

**Fix.** It raises them above every surplus object. A lost inode without an object has left no trace that a new cluster could read, so only the clock separates those.

**Test.** `RecoveryInodeNumberTest.SettlementSkipsTheNumbersOfLostFilesWithSaltedObjects`.
