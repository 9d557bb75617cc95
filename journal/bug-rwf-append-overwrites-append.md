# `RWF_APPEND` after a plain write overwrote another append

Found by a model that tested the clients.

**Symptom.** A descriptor wrote a header, synced, and appended with `RWF_APPEND` while another mount appended. In half of 300 files the other record was lost.

**Cause.** The mount did not read the flags of a write whose offset was the size of the object, and so wrote at that offset after waiting for its registration.

**Fix.** It reads the system call of every write, which also covers `RWF_NOAPPEND`. That costs each write one open and read in `/proc`; the time was not measured.

**Test.** `MountAppendTest.AppendFlagAfterPlainWriteKeepsConcurrentAppend`.
