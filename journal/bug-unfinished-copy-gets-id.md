# Commands wrote an `id` into an unfinished copy of a data directory

Found by a model that followed other testers' leads. `fsck` and `data-directory list` created a random `id` in a copy that had not received its own yet. A copy that was resumed without overwriting then stayed refused. A mount, `import` and `data-directory add` did the same.

**Cause.** `DataDirectory` created a missing `id` unconditionally.

**Fix.** Only a command that may create the subdirectory creates the link, and only in an empty one. Every release has created it before any other entry. Otherwise the error names the missing link.

**Test.** `MountDataDirectoriesTest.UnfinishedCopyGetsNoId`.
