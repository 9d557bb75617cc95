# A resumed import kept outdated links

Found by a model that tested the clients.

**Symptom.** Two names stayed one inode after the source had split them, and a symlink kept its old target.

**Cause.** An existing entry was compared only by its attributes.

**Fix.** A symlink's target is read and compared. An existing inode with several links belongs to the first source file that matches it, and the names of others are replaced.

**Cost.** For a resumed run, one request per symlink, and a table entry per inode with several links.

**Test.** `ImportTest.ResumptionReplacesSplitLinksAndChangedSymlinks`.
