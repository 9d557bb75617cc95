# A long `fsck` skipped damaged files that were renamed meanwhile

Found by a model that followed up leads.

**Symptom.** A file without its object was renamed after the cut, and over two minutes passed before its check. The command printed `clean`. `--settle` skipped such a file too.

**Cause.** The handle from the cut had expired, and ESTALE counted as a removal.

**Fix.** The files with ESTALE are searched by inode number in another cut. One that escapes four checks is the problem `unchecked_object`. A file whose content version changes during its check is checked again,
because a reader's adoption of a generation changes that version without settling the size.

**Cost.** A second read of the namespace, without the tree's checks, whenever a suspected file is removed during the command. That is usual while mounts write.

**Test.** `ObjectCheckTest.FindsMissingObjectOfFileWhoseHandleExpiresDuringTheCheck`.
