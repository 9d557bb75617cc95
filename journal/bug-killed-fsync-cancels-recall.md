# A killed process cancelled a recall of mapped pages

Found by a model that tested the mount. No release had it.

## Symptom

Without passthrough, a process was killed inside `fsync`. Another process's `msync` of that file on the same mount then recalled nothing. A mapping on another mount stayed outdated,
and its store of the previous value was lost despite `msync`: in 8 of 10 files.

## Cause

`RemotePages::recall_pages` withdrew the [recall](mount-page-writeback.md) when its caller was interrupted, and the deferred recall still counted as completed.

## Fix

No signal ends a recall. So a killed process can take as long to end as the recall: up to 10 s if the other mount is paused.

## Tests

`MountPageRecallTest.KilledFsyncDoesNotCancelRecallOfStore`.
