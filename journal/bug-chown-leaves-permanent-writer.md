# A chown to root left a permanent writer

Found by a model that tested policies. Root took over a file that was open on a mount with a client key. After its close, the tree could not be sealed.

**Cause.** The servers stored no part of a client key's settlement of a file that only root may write, not even the end of its writer.

**Fix.** A client key may settle a file while that has a writer through which a user other than root has written. Otherwise its settlement can only remove writers,
and only if the size is unchanged. Always removing the writer alone would leave an inode whose size omits completed writes. Marking the key in each writer would change the inode format.

**Cost.** The servers cannot tell mounts apart, so any client key has these rights. [Some writers still remain](bug-chown-still-leaves-permanent-writer.md).

**Test.** `WriterReleaseTest`.
