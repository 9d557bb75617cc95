# Root was not squashed in some paths with "." or ".."

Found by a model that checked the mount. With a client key, root could `stat` `private/.` and `private/../file` without search permission, and `access("../work", W_OK)` succeeded inside `work`.

**Cause.** The mount checked search permission only for a directory in which a name is looked up. And a path that returns to its first directory discards the prefetch, including its target.

**Fix.** The prefetch records the directories that ".." or a final "." follows, and keeps the target for the access check if a lookup precedes the return.

**Test.** `MountUnforwardedCallTest.ClientKeySquashesRootInPathWithDots`.
