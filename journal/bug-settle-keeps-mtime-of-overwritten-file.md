# After a restore, a file that was overwritten in place kept its old mtime (open)

Found by a model that tested the operator's tools.

**Symptom.** A file that was written after the backup without a change of its size had the new contents and the backup's mtime, also after `fsck --settle`. `make` and `rsync` skipped it.

**Cause.** A settlement of a file without writers ignores the object's mtime (`has_object_changed`), because a copy of the data directory may have changed that of every object.

**Fix, for the original storage.** `--settle` takes an object's later mtime as a write if the object is a later generation, which only a mount makes. The [first run after a recovery](snapshots-after-recovery.md) also does if all of these hold:

| Condition | Excludes |
| --- | --- |
| The object's birth time precedes its recorded mtime | Any copy to a new file |
| So does the mtime of the link `id` | `cp -r` onto the directory |
| The mtime follows the backup | An earlier copy onto the object |
| It applies to at most half of the objects, or to four | A copy onto the objects alone |

A file without a recorded mtime uses its ctime. A copy without times onto a few objects counts as a write.

**A first version was wrong.** It trusted the birth time alone, and also a copy whose mtime preceded its birth time. A model that tested it showed that both describe only the last copy:
after `cp -r` onto the objects, or `cp -r` and then `cp -a`, all 20 unchanged files lost their mtimes.

**What remains has no fix.** Take a data directory that was ever copied. A later mtime is that of a write, or that of a copy without times; the backup is the same, and the object has the same size and times.
Only its bytes differ, and no record holds a checksum of them. Storage without birth times looks the same. Such a file keeps its mtime, because replacing every mtime that `cp -p` has preserved is worse.

**Cost.** One more `statx` per object in that run, and 16 more bytes of memory per object in each.

**Tests.** `SettledMtimeTest`. `ObjectCheckTest.SettlesMtimeOfFileThatWasOverwrittenAfterTheBackup` expects the failure in a copy.
