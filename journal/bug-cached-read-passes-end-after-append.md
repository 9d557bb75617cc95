# A cached read passed the end after an append at an outdated size

Found by `MountPageModelTest.AppendAtOutdatedSizeKeepsOtherBytes`, in the mode of kernels before 6.6, on Linux 7.3. It failed in 2 of 12 runs of the release build, and 5 of 6 under ThreadSanitizer, on a loaded machine.

**Symptom.** Another mount truncates a file while this one is paused, and an `RWF_APPEND` here starts at the former size. The bytes land at the right offset. A read that follows at once returns a zero beyond the file's end.

**Probable cause.** The kernel raises its size by the append, from the former size. The mount can lower it only after the reply, and that synchronization makes the kernel ignore the size that a short fill implies.

**Attempt, reverted.** A short fill waited until the kernel's size was lowered or no synchronization was pending. Under ThreadSanitizer, 4 of 24 runs still failed with a timeout of 200 ms, and 5 of 32 with 1 s. So there is a second path, which was not traced.

**Fix.** The same wait. The second path was a deadlock that its timeout ended: the synchronization dropped the pages of a shrunk file before it lowered the size, and so waited for the fill. It now lowers the size first.

**Test.** `MountPageModelTest.ReadAfterAppendAtOutdatedSizeStopsAtTheEnd`. An appender with `O_APPEND` gets no announcements, so it needs no pause.
