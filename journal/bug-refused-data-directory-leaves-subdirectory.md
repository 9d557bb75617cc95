# A refused `data-directory add` left its subdirectory behind

**Cause.** The check of the storage needs the opened subdirectory, so it follows the creation of that and of its `id`.

**Fix.** A failure removes what the command has created.

**Test.** `MountDataDirectoriesTest.RefusedStorageKeepsNoSubdirectory`.
