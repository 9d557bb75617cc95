# `server drain 010` drained server 8

Found by a model that followed up other models' leads.

**Symptom.** Every integer option read a leading zero as octal. `trash purge --older-than 030s` purged a removal of 25 s ago.

**Cause.** CLI11 calls `strtoull` with base 0.

**Fix.** One pass over all commands, and over the `-o` options of `mount`, adds a transform that removes leading zeros. Modes are parsed from strings,
and stay octal.

**Test.** `CommandLineTest.ReadsNumbersWithLeadingZerosAsDecimal`.
