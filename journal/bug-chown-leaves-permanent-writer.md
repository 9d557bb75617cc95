# A chown to root left a permanent writer

Found by a model that tested policies. Root took over a file that was open on a mount with a client key. After its close, the tree could not be sealed.

**Cause.** The servers stored no part of a client key's settlement of a file that only root may write, not even the end of its writer.

**Fix.** A client key may settle such a file while one of its writers has [that key's tag](bug-client-key-ends-other-session.md), as a descriptor outlives a `chown`. [Release 0.2 has no tags](bug-untagged-writer-cannot-settle.md). Otherwise its settlement can only remove the
writers of ended sessions, and only if the size is unchanged. Always removing the writer alone would leave an inode whose size omits completed writes.

The first fix could not tell keys apart, and let any client key settle a file that a user other than root had written. That gave a key without a descriptor the power to
change the size of root's file, and [still left some writers](bug-chown-still-leaves-permanent-writer.md).

**Test.** `WriterReleaseTest`.
