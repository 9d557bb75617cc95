# A read-only open of a replaced file failed with ESTALE

Found by a model that tested a fix; no release had the bug.

**Symptom.** While library clients replaced an empty file by `rename`, up to a quarter of the opens on a mount failed, although the name always existed.
With servers of 0.2, one read also kept the library from setting the file's size.

**Cause.** To [outlive its removal](bug-unlinked-unwritten-file-gives-eio.md), a never-written file was registered by each open. That fails if the inode has been erased since the lookup,
and the kernel repeats an open only once. Servers of 0.2 refuse `set_size` of an inode that has been registered.

**Fix.** That change is undone, so its bug is open again.

**Test.** `MountOpenFileTest.OpenSucceedsWhileLibraryReplacesUnwrittenFile`. A model checked the case with servers of 0.2, which has no automated test.
