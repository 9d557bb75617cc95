# Root was not squashed in some paths with "." or ".." (open)

Found by a model that checked the mount. With a client key, root could `stat` `private/.` and `private/../file` without search permission, and `access("../work", W_OK)` succeeded inside `work`.

**Cause.** The mount checked search permission only for a directory in which a name is looked up. And a path that returns to its first directory discards the prefetch, including its target.

**Fix.** The prefetch records the directories that ".." or a final "." follows, and keeps the target for the access check if a lookup precedes the return.

A model that tested this fix found that it missed a final "/./". Trailing slashes are now ignored.

**Open.** That model found three more cases. None reached the contents or names inside a private directory, or permitted a change. The causes are from reading the code; no fix has been built, because each changes the prediction of every caller's path.

- `stat("link/.")`, for a symlink to `private`: the path that is rebuilt for a symlink has lost its ".".
- The second of two equal calls `stat("private/../file")`: a refusal leaves `pending_paths_`, so the repeated call is taken for the return to the first directory.
- `chdir("../work/../private")` and `access("../work/../work", W_OK)` in `work`, and `chdir("absolute/../private")` through an absolute symlink: the prefetch keeps only one target, and each return to the first directory clears `dot_directories_`.

**Tests.** `MountUnforwardedCallTest.ClientKeySquashesRootInPathWithDots`. `ClientKeySquashesRootInPathWithDotAfterSymlink` is expected to fail; it shows the first open case.
