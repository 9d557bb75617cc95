# link failed while its source was replaced (open)

Found by a model that [checked the mount](independent-check.md). While another mount kept replacing a file, 319 of 441 calls of `link` failed with ENOENT, although the name always existed.

**Cause.** The kernel resolves the source to an inode, which had lost its name when the request arrived. A retry by the kernel would lose the same race.

**Fix.** If the system call names its source by a path and follows no symlink, the mount looks that name up again, and links its current file until one attempt wins. Its getattr for that call reports one link, because `vfs_link` refuses an inode without any.
A link of a descriptor still fails, as it must.

A model that checked this fix saw ESTALE in 112 of 2,000 calls if the replacements' modes differ, and in 48 of 2,000 if the source is a symlink, because the mount left those to the kernel's one retry.
It now links a replacement of any type but a directory, and fetches a symlink's target in the same lookup. The servers check the caller's ids against the replacement's permissions.
Only if a capability or a group beyond the first 1,024 could decide does the kernel repeat the call.

**Still open.** `create_new_entry` fails with EIO if the reply has another type than the inode that the kernel has looked up, and `do_linkat` repeats a call only once (`retry_estale`). So no fix exists for a source whose type changes twice.
The request of a link with `AT_SYMLINK_FOLLOW`, or from a caller that the mount may not trace, equals that of a link of `/proc/self/fd/N`, which must fail.

**Tests.** `MountRemoteRenameTest.LinkFindsSourceThatIsBeingReplaced`, `LinkFindsSymlinkThatIsBeingReplaced` and `LinkOfDescriptorDoesNotFindItsReplacement`; `MountRequestOrderTest.LinkOfReplacedSymlinkHasTheNewTarget`,
`LinkFindsReplacementWithAnotherOwner` and `LinkRefusesReplacementOfAnotherUser`. `LinkFindsSourceWhoseTypeChangesTwice` is expected to fail.
