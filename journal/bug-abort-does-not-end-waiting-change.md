# In an outage, SIGABRT did not end a waiting `mkdir`

Found by a model that tested a fix; other signals that dump core did the same.

**Cause.** The mount recognised a fatal signal by the SIGKILL that the kernel adds, but the kernel adds none for a signal that dumps core.
The 5 s rule had covered those until it [excluded changes](bug-signal-fails-waiting-mkdir.md).

**Fix.** A pending signal that dumps core, and is neither caught nor ignored, counts as fatal.

**Test.** `MountSignalTest.CoreDumpingSignalEndsWaitingMkdir`.
