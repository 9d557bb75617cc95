# A restore brought back a file that an import had omitted

Found by a model that tested the operator's tools.

**Symptom.** After `import --ignore-errors` into a tree with a trash, `trash restore` produced a file whose reads failed with EIO.

**Cause.** The import removed the entry, which had no object, with an ordinary unlink.

**Fix.** Its unlinks have a flag that bypasses the trash, for root only. A purge after the unlink could be interrupted. A server of release 0.2 ignores the flag.

**Test.** `ImportTest.OmittedFileBypassesTrash`.
