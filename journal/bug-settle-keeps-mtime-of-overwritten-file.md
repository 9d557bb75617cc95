# After a restore, a file that was overwritten in place kept its old mtime

Found by a model that tested the operator's tools.

**Symptom.** A file that was written after the backup without a change of its size had the new contents and the backup's mtime, also after `fsck --settle`. `make` and `rsync` skipped it.

**Cause.** A settlement of a file without writers ignores the object's mtime (`has_object_changed`), because a copy of the data directory may have changed that of every object.

**Fix.** The [first `--settle` after a recovery](snapshots-after-recovery.md) settles an object's mtime as a write if it is later than the recorded one, and provably not the time of a copy:

| Evidence | Meaning |
| --- | --- |
| A later generation | Only a mount has made it, and a takeover keeps the mtime. |
| A birth time before the recorded mtime | It is the object that was settled. |
| An mtime before the birth time | The copy has preserved the mtime. |

Imported files, and those whose only settlement was predicted, have no recorded mtime. The later of the ctime and the backup's time stands for it, which compares two clocks.
If the storage's clock is ahead, a file that was written within that offset before the backup can therefore get the storage's time of that write.
The time of the `id` link was rejected as evidence, because an incremental copy does not change it.

**What remains has no fix.** Take a data directory that was copied without its times. Whether or not the file was overwritten before that copy, the backup is the same, and the object has the same size and times.
Only its bytes differ, and no record holds a checksum of them. Storage without birth times looks the same. Such a file keeps its mtime, because replacing every mtime that `cp -p` has preserved would be worse.

**Cost.** One more `statx` per object in that run, and 16 more bytes of memory per object in each.

**Tests.** `ObjectCheckTest.SettlesMtimeOfFileThatWasOverwrittenAfterTheBackup`, `ObjectCheckTest.KeepsMtimeOfFileWhoseObjectWasCopiedWithoutItsTimes`.
