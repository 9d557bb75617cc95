# An ACL entry for group 0 applied on a mount with a client key

Found by a model that tested the mount. A user other than root who was in group 0 could read, overwrite, list and unlink through `g:0:rwx`, although a client key maps gid 0 to 65534. Release 0.2 refused that with its default options.

**Cause.** With `--acl full`, now the default, the kernel applies the ACL to the unsquashed groups. The mount and the servers relied on that check if neither the owner nor the group of the inode was root.

**Fix.** With root squash, the kernel's check does not count for a caller who is subject to an ACL that names group 0. The mount checks the squashed groups, and sends no approval of that inode with a change.

**Cost.** Such a mount decodes the cached ACL for each check, and reads the caller's credentials if it names group 0.

**Limit.** The calls that the kernel decides alone still depend on the mount reading the caller's path, [as for root](bug-watch-and-connect-are-not-checked.md).

**Test.** `DefaultMountAuthorizationTest.ClientKeyIgnoresAclEntryOfGroupZero`.
