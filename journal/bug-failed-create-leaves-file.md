# A create that failed with ENFILE left its file

Found by a model that tested the mount. With passthrough and 7/8 of the mount's descriptors in use, `open(O_CREAT | O_EXCL)` failed, and the file existed. No
release has this bug.

**Cause.** The mount opened the object after the create had been committed, and returned the ENFILE of bug-mount-hangs-at-descriptor-limit.md.

**Fix.** The create succeeds, and writes fail with ENFILE until a descriptor is free, as without passthrough. The cost is that this file has no passthrough
until its last close.

**Test.** `MountTest.CommittedCreateSucceedsAtDescriptorLimit`.
