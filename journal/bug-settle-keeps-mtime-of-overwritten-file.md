# After a restore, a file that was overwritten in place keeps its old mtime (open)

Found by a model that tested the operator's tools.

**Symptom.** A file that was written after the backup without a change of its size has the new contents and the backup's mtime, also after `fsck --settle`. `make` and `rsync` skip it.

**Cause.** A settlement of a file without writers ignores the object's mtime (`has_object_changed`), because a copy of the data directory may have changed that of every object.

**Considered, not built.** `--settle` could take the object's mtime if that is later than the recorded one. The time of the `id` link would reveal most copies that did not preserve times, but no
incremental one. Imported files, and those whose only settlement was predicted, have no recorded mtime, so the comparison would be between the storage's clock and the cluster's. Each false match
would irreversibly replace an mtime that `cp -p` or an import has preserved, which is worse than the bug.

**No general fix exists without a new record.** Take a data directory that was copied without its times. Whether or not the file was overwritten before that copy, the backup is the same, and the object has the same size and times.
Only its bytes differ, and no record holds a checksum of them. One history needs a new mtime, and the other the old one.
A birth time before the recorded mtime would prove that an object is no copy. That covers only files with a recorded mtime on storage with birth times, and needs a new kind of settlement; it was not built.

**Test.** `ObjectCheckTest.SettlesMtimeOfFileThatWasOverwrittenAfterTheBackup` expects the failure.
