# A purge below a removed directory also purges another tree

**Fixed in 0.4** by [the trash on link records](trash-links.md). A purge follows no symlink, and the test passes. The rest describes release 0.3.

Found by a model that tested [the fix for a final symlink](bug-purge-follows-symlink-of-listed-path.md). Release 0.2 has it too.

**Symptom.** After `rm -r /old/data` and `ln -s ../new/data /old/data`, `trash purge /old/data/run/` also purges the removals below `/new/data/run`.

**Cause.** `TrashScanner::visit_existing_directory` follows symlinks above the last component, so the path selects the removals of both directories.

**No fix was tried.** A purge without `--id` could refuse a path that selects both.

**Tests.** `TrashTest.PurgeBelowRemovedDirectoryKeepsRemovalsOfSymlinkTarget` is expected to fail.
