# link failed while its source was replaced (open)

Found by a model that [checked the mount](independent-check.md). While another mount kept replacing a file, 319 of 441 calls of `link` failed with ENOENT, although the name always existed.

**Cause.** The kernel resolves the source to an inode, which had lost its name when the request arrived. A retry by the kernel would lose the same race.

**Fix.** If the system call names its source by a path and follows no symlink, the mount looks that name up again, and links its current file until one attempt wins. Its getattr for that call reports one link, because `vfs_link` refuses an inode without any.
If the type or permissions differ, the kernel repeats the call, once.
A link of a descriptor still fails, as it must. So does one with `AT_SYMLINK_FOLLOW` or from a caller that the mount may not trace, which the mount cannot tell from that.

**Still open.** A model that checked this fix saw ESTALE in 112 of 2,000 calls if the replacements' modes differ, and in 48 of 2,000 if the source is a symlink: the kernel's one retry loses the race too.
To link a replacement with other permissions, the mount would have to repeat the kernel's `may_linkat`; for a symlink, it would have to fetch the replacement's target before it replies. Neither was attempted.

**Tests.** `MountRemoteRenameTest.LinkFindsSourceThatIsBeingReplaced` and `LinkOfDescriptorDoesNotFindItsReplacement`; `LinkFindsSymlinkThatIsBeingReplaced` is expected to fail.
