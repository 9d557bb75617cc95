# A constructed handle bypasses search permission (open)

Found by a model that read the trust model.

**Symptom.** The holder of an unconfined client key builds a handle from a path and a guessed inode number, and reaches a file below a directory that only root may search. The file's own mode still applies.

**Cause.** A handle holds no secret, and its use checks no ancestor.

**Options.** Each was examined on paper, and none was built.

| Option | Why not |
| --- | --- |
| Check the ancestors at each use, as [confinement](access-control.md#confinement) does | A mount sends the same request for a working directory or a descriptor, which must keep working after a `chmod` of an ancestor. A file has no parent pointer, and the key can claim to be a mount. |
| Sign handles | Unsigned handles must stay valid, because running mounts of 0.2 have them and programs may have stored them. While they are accepted, a signature protects nothing. Mounts also build the handles of orphans and written files from a scan that any unconfined key may run. |
| Random inode numbers | They would protect only new files, and that scan reveals some of them. |

A host with a mount also reads the whole data directory. A confined key has none of these ways.

**Test.** `ClientKeyTest.ConstructedHandleDoesNotBypassSearchPermission`, which is expected to fail.
