# After an interrupted salvage, no command said what was removed

Found by a model that tested the operator's commands.

**Symptom.** After Ctrl-C in the salvage's wait of 19 s, `fsck --repair` printed only `clean`, although a name, a quota and a snapshot were gone.

**Cause.** The problems were printed after the thaw, and a repetition no longer finds them.

**Fix.** Each problem is printed and flushed before its repair is stored.

**Test.** `InterruptedRepairTest.KeepsTrashOfRecreatedDirectoryAndReportsIt`.
