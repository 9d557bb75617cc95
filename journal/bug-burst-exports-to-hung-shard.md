# A burst was exported to a shard whose disks hung (open)

Found by a model that tested the servers. Release 0.2 has it too.

**Symptom.** 15 s after two disks of a shard had begun to hang, over a quarter of the creates in a directory of a healthy shard timed out.

**Cause.** Load reports do not wait for a commit, so the shard looked like an idle importer.

**Fix.** A shard refuses imports while entries have waited for a second without any commit.

**Still open.** An idle shard notices only with its next entry, which can take 30 s. More frequent entries would make every idle cluster sync more often, and only shorten that time.
An entry every 4 s passes the test below, but two tests of `ColdStartTest` then fail; they were not analyzed, and the change was dropped.

**Fixed for renames.** Such a shard also answered `ChannelQuery`, so a rename to it took its locks, and blocked the listings of its source directory.
The answer now needs a commit, which adds one to the first transaction after 5 s of silence (`OutageIsolationTest.RenameToAnIdleShardWhoseDisksHangDoesNotBlockItsSourceDirectory`).

**Tests.** `BurstDuringOutageTest.ExportsNothingToAShardWhoseCommitsHaveStalled`. `ExportsNothingToAnIdleShardWhoseDisksHang` is expected to fail.
