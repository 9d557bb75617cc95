# A mount of 0.2 again left a permanent writer after a chown to root

Found by a model that tested [another fix](bug-client-key-ends-other-session.md), of which this was a regression.

**Symptom.** A user wrote a file through a mount of 0.2 with a client key, and root took the file over. After the close, the library reported size 0, and the tree could not be sealed.

**Cause.** Only a writer with the caller's key tag gave the right to settle, and a writer of 0.2 has no tag.

**Fix.** If the writer or the request has no tag, the earlier rule applies: any writer through which a user other than root has written gives that right.

**Cost.** While such a writer exists, any client key can settle that file.

**Test.** `WriterReleaseTest.UntaggedWriterSettlesAfterChownToRoot`.

**Since 0.4.** `UntaggedWriterSettlesAfterChownToRoot` was removed in 1f48e1f4, when [the code for old programs was deleted](no-mixed-versions.md).
