# `trash list` misses the removals in a directory that is being removed

**Fixed in 0.4** by [the trash on link records](trash-links.md). One page holds the subdirectories and the trash entries, and the test passes. The rest describes release 0.3.

A model suspected it from the code. It was reproduced in the simulator only.

**Symptom.** An `rmdir` overlaps `trash list` of an ancestor, and the listing omits the earlier removals in that directory. A second listing shows them.
`restore` and `purge` use the same scan.

**Cause.** The scan reads a directory's trash entries, and looks up its subdirectories in later requests. A subdirectory that is removed in between is in neither result.

**Open.** No fix was built. Reading the entries last would visit such a directory twice, and would miss one that is restored in between.
A fix must read the entries before and after the lookups, and merge the two visits of a directory, on which the order of a restore and of a purge depends.

**Test.** `TrashTest.ListShowsEarlierRemovalDuringRmdirOfItsDirectory` is expected to fail.
