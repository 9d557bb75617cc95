# Importing an existing tree

Eight `cp -a` through one mount reached 700 paths/s, at four mutations per path. The target for `canopy import` was twice the time of a parallel `find` that
stats every entry, contents aside. With a warm cache that `find` needs 4 µs of CPU time per entry, and one pipelined create takes about 3 µs of a shard's primary alone.

## How entries get in

| Option | Verdict |
| --- | --- |
| Ordinary requests, pipelined | A file with contents needs a create, a settlement and a setattr. Not built. |
| The restore path, which loads raw records | It needs a fenced, empty cluster, and takes no locks. A site moves in project by project. Not built. |
| **`ImportEntries`: up to 64 complete inodes of one directory in one transaction** | Chosen. It is an ordinary operation, so retries, moves, failovers and backups need nothing new. |

The client sorts names by hash, and the server executes the prefix that it owns, so a batch is never a distributed transaction. The prefix also ends at a second name in
one slot: a run does not see its own writes, and two such directories would get the same placement.

The call leaves the directory's times alone and inherits no ACL. So a directory is created with its final attributes, and there is no second pass that would wait for
its children and revoke its grants. Only an ordinary link or unlink is followed by a reset of the mtime. Xattrs use `setxattr`, which validates ACLs, at one request each.

## Resuming

There is no state file: the destination is the state. An existing name is compared and kept or replaced, and an object gets its name only after `fsync`, so one that exists
is complete. That is sound only if nobody else changes the destination, which is why it belongs to root with mode 0700 until the end. It also hides a file between its
creation and its ACL. The price is a second walk, with two reads per existing entry.

A repeated run may meet a file's links in another order, and create a second inode. The later names then refer to the wrong inode and are replaced.

## Adopting

A rename into the data directory would destroy the source step by step, and a resumed run could not tell what the tree had been. A hard link leaves the source complete.
But a file with another link, for example into a package cache or an earlier import, would share later writes with it. So a file is adopted only once all its links
have been found in the source.

## Found by the tests

The first version left `content_version` at 0. The simulator tests and `fsck --data-directory` passed, but mounts read zeros, because they take version 0 to mean that
there is no object. Only the tests through a mount showed it.
