# The write-back of an earlier store replaces a set mtime

Found by a model that tested the mount. Release 0.3 was right with passthrough.

**Symptom.** A program stored to a shared mapping, called `utimes`, and closed the file, which then had the time of the close.

**Cause.** The mount learns of a store only at its write-back, and took that for a later write.

**Fix.** A change of the mtime, or a `chmod` that sets a set-ID bit, first writes the file's dirty pages back. It holds the inode lock, so another thread does that, and the pages are invalidated instead if it makes no progress for a second.
Invalidating them always would be simpler, but writes one page at a time, and can lose a concurrent read into the mapping.
A store on another mount counts as written only at its `msync` or `close`, so it rightly sets the mtime then.

**Cost.** That write-back, only for a file with mappable pages.

**Test.** `MountPageRecallTest.OnlyALaterStoreReplacesASetMtime`.
