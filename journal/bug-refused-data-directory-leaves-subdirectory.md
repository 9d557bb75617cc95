# A refused `data-directory add` left its subdirectory behind

**Cause.** The check of the storage needs the opened subdirectory, so it follows the creation of that and of its `id`.

**Fix.** A failure removes what the command has created. The first version also removed the `id` of a concurrent addition, which would have made that directory unusable; found by a model that reviewed it.

**Test.** `MountDataDirectoriesTest.RefusedStorageKeepsNoSubdirectory` and `DataDirectorySetTest.FailedAdditionKeepsTheIdOfAConcurrentOne`.
