# A constructed handle bypasses search permission

Found by a model that read the trust model.

**Symptom.** The holder of an unconfined client key builds a handle from a path and a guessed inode number, and reaches a file below a directory that only root may search. The file's own mode still applies.

**Cause.** A handle holds no secret, and its use checks no ancestor.

**Attempt, reverted.** Every request of a user other than root proved its inode's path as [confinement](access-control.md#confinement) does, and failed below a directory that only root may search.
That refused the constructed handle, but also one that had been issued before a `chmod` of its directory, which is what a working directory or a descriptor of a mount sends.

**No check can tell the two apart** for a file of release 0.2. A lookup stores nothing, and the issued handle has the same bytes as the constructed one. So the server gets the same request in the same state,
and the manual promises that the issued one works. Signed handles could protect later files, but need a key on all servers, and mounts of 0.2 build unsigned handles from a scan that any unconfined key may run.

A host with a mount also reads the whole data directory. A confined key has none of these ways.

**Fixed** by [handle tags](handle-tags.md), once the handles of earlier releases no longer had to work.

**Tests.** `ClientKeyTest.ConstructedHandleDoesNotBypassSearchPermission`, `IssuedHandleOutlivesSearchPermission`, `HandleTagTest`.
