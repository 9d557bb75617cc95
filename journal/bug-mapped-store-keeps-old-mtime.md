# A store to a mapping kept the old mtime

Found by a model that tested the mount's permissions. Root had taken over a file that a user had mapped on a mount with a client key.

**Cause.** The settlement removed the writer and discarded the new times.

**Fix.** That settlement is refused again, so `stat` reads the object's times, but [the writer remains](bug-chown-still-leaves-permanent-writer.md). Registering the user at the open would remove set-ID bits without a write.

**Test.** `WriterReleaseTest.CloseAfterChownToRootDoesNotHideAStore`.
