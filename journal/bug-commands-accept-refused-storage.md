# `data-directory list`, `import` and `fsck` accepted storage that a mount refuses

Found by a model that tested the operator's commands. `list` succeeded on a host whose mounts gave EIO for half of the files. An import could write through a `soft` NFS mount, and rely on a host-local lock.

**Cause.** Only the mount and `add` called `check_storage`.

**Fix.** All three check every directory. A site that mounts with `--unknown-storage trust` must pass that option to them too. Refusing only the unsafe mount options would have spared it that, but `fsck --settle` would then store the cached sizes of NFS 3.

**Test.** `MountDataDirectoriesTest.CommandsRefuseTheStorageThatAMountRefuses`.
