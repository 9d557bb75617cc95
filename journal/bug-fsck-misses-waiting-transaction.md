# `fsck` misses a transaction that waits indefinitely

Found by a model that read the code during the work on [consistent snapshots](consistent-snapshot.md).

**Symptom.** A transaction waited for minutes, and `fsck` reported nothing.

**Cause.** In a snapshot it has all its records, like one that waits briefly.

**Fix.** Its id holds its start time. `fsck` warns of the oldest undecided transaction if that began over a minute before the snapshot. It is no problem of the records, so the exit code stays 0.

**Test.** `FaultReportTest.FsckReportsTransactionThatWaitsForOverAMinute`.
