# link failed while its source was replaced

Found by a model that [checked the mount](independent-check.md). While another mount kept replacing a file, 319 of 441 calls of `link` failed with ENOENT, although the name always existed.

**Cause.** The kernel resolves the source to an inode, which had lost its name when the request arrived. A retry by the kernel would lose the same race.

**Fix.** If the system call names its source by a path and follows no symlink, the mount looks that name up again, and links its current file until one attempt wins. Its getattr for that call reports one link, because `vfs_link` refuses an inode without any.
If the type or permissions differ, the kernel repeats the call, once.
A link of a descriptor still fails, as it must. So does one with `AT_SYMLINK_FOLLOW` or from a caller that the mount may not trace, which the mount cannot tell from that.

**Tests.** `MountRemoteRenameTest.LinkFindsSourceThatIsBeingReplaced` and `LinkOfDescriptorDoesNotFindItsReplacement`.
