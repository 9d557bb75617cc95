# The truncation of an empty file kept the old mtime

Found by a model that tested the mount.

**Symptom.** `command > stamp` left the mtime unchanged if the file had no object, and another mount called `stat` before the close.

**Cause.** A first settlement ignores the mtime of an empty object, which an open may have created. It still raised the version, so the writer took its truncation as covered.

**Fix.** A change that may leave an empty file empty first settles the object, at the cost of one commit. Creating unchanged objects with the mtime 0 was not built: that is not atomic.

**Test.** `MtimeBaselineTest.TruncationOfEmptyFileWithoutObjectSetsMtime`.
