# Root was not squashed in some paths with "." or ".."

Found by a model that checked the mount. With a client key, root could `stat` `private/.` and `private/../file` without search permission, and `access("../work", W_OK)` succeeded inside `work`.

**Cause.** The mount checked search permission only for a directory in which a name is looked up. And a path that returns to its first directory discards the prefetch, including its target.

**Fix.** The prefetch records the directories that ".." or a final "." follows, and keeps the target for the access check if a lookup precedes the return.

A model that tested this fix found that it missed a final "/./". Trailing slashes are now ignored.

That model found three more cases: `link/.`, the second of two equal calls, and a path that returns twice to its first directory. All came from following the kernel's requests, which do not show where a call begins.

**Second fix.** Both records are gone. If the mount would refuse the caller a directory on a path with dots or a symlink, it walks that path itself (`path_access.cc`), and refuses only what the walk needs.

**Tests.** `MountUnforwardedCallTest.ClientKeySquashesRootInPathWithDots` and `ClientKeySquashesRootInPathWithDotAfterSymlink`.
