# The loser of two identical renames got EEXIST

Found by a model that [checked the mount](independent-check.md). With `RENAME_NOREPLACE` on two mounts, the loser reported that both names existed, although they never did together.

**Cause.** The winner renamed between the loser's two lookups, and the kernel returns EEXIST without a request.

**Fix.** If the destination of such a rename is its source with another ctime, the mount reports it as absent. The kernel then sends the rename, and the cluster decides. This needs the caller's system call.

**Tests.** `MountRemoteRenameTest.LoserOfIdenticalNoReplaceRenamesFindsNoSource` blocks the loser between its two paths, and failed in 30 of 30 runs without the fix.
`ConcurrentNoReplaceRenamesNeverFindBothNames` runs the race, which does not always show the bug.

A lookup does not carry the rename's flags, so in 0.3 an untraceable caller still got EEXIST. The mount now looks the source up again, and hides the destination if the source is absent. ENOENT is then right for any flags
(`MountRequestOrderTest.UntraceableLoserOfIdenticalNoReplaceRenamesFindsNoSource`).
