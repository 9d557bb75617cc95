# Deviations that the manual describes (open)

Found by a model that compared the manual with its promises. It did not reproduce them or attempt a fix, and none has a test that is expected to fail.

| Symptom | Cause | Page |
| --- | --- | --- |
| With `--acl restrict`, calls such as `connect` ignore an ACL's denial | The kernel decides them from the mode. [`full` is the default](bug-acl-ignored-for-fifo-and-socket.md). | [ACLs](../docs/acls.md#mounts) |
| The file offset after an append follows the cached size | The kernel computes it without a request. | [Mount](../docs/mount.md#remaining-violations) |
| A descriptor from a sealed tree reads old bytes after the unseal | Its `open` has chosen the page cache. | [Sealed trees](../docs/sealed-trees.md#what-a-mount-caches) |
| An append fails with EINTR without a signal | The mount cannot tell a new call of an untraceable caller from the next part of its previous append, which must not be split. | [Mount](../docs/mount.md#sessions-and-locks) |
| `fgetxattr` returns a former ACL | The kernel caches it (`__get_acl`). | [ACLs](../docs/acls.md#mounts) |
| `CAP_FSETID` does not keep the set-group-ID bit when an ACL is set | The servers decide from the ids alone (`may_keep_setgid`). | [ACLs](../docs/acls.md#limits) |
| `fs.protected_hardlinks=0` is ignored for a changed inode | The second permission check always applies 1. | [Mount](../docs/mount.md#consistency) |
| `access(W_OK)` succeeds in a sealed tree | The kernel answers from the mode. | [Sealed trees](../docs/sealed-trees.md#what-a-mount-caches) |
| An eviction from the trash counts twice | [Entries and inodes are counted separately](bug-eviction-of-inode-is-not-counted.md). | [Undelete](../docs/trash.md#memory-and-space) |
