# `snapshot diff` can list an unchanged file (open)

Found by a model that compared the manual with the known issues.

**Symptom.** A mount crashes while it writes a file. Two later snapshots have the same contents, but `snapshot diff` lists the file as modified if its writer was removed between them.

**Cause.** The older record lacks the final size and mtime, and the command reads no object. It lists the file, because omitting a change would be worse.

**Proposed fix.** Compare the objects' sizes and mtimes for such a file, which needs access to the data directory.

**Test.** `UnchangedFileDiffTest.OmitsAFileWhoseWriterCrashedBeforeBothSnapshots`, which is expected to fail.
