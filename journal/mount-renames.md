# Renames by another mount

## Problem

The kernel decides two things from the FUSE node ids that its lookups return, and both went wrong when a node id was the inode number
([independent-check.md](independent-check.md), findings 9 and 10).

- **One node under both names.** `vfs_rename` returns 0 without a request. If another mount renames the file between the two lookups, both mounts succeed.
- **One dentry per directory.** When a lookup finds a directory below a new parent, `d_splice_alias` moves its dentry under two trylocks, or fails with ESTALE.
  Any running rename between two directories holds one of them. The kernel retries most calls, but only once.

`MountRenameTest` runs each case with three kinds of mount: one that reads its callers' system calls, one that knows only their thread ids, and one in a
PID namespace of its own, for which every caller is thread 0 ("anonymous"). The previous design failed 20 of its first 37 tests.

## Options

| Option | Outcome |
| --- | --- |
| Read the rename's arguments from `/proc`, and report the destination as absent (bf158af to affaffd) | Wrong without that access: all 8 races of such mounts had impossible successes. Removed. |
| Invalidate the old dentry first (the same commits) | An open directory keeps its dentry, so ESTALE remained, also for `access` during an unrelated rename. A former parent below an open directory could not be looked up. It needed timeouts, and a thread that waits for a kernel lock in a process that may be killed. Removed. |
| Answer the ambiguous lookup with ESTALE | A revalidation swallows it, and a second race reaches the caller. |
| One node per name, always | Not built. Hard links would have separate page caches and pipes, and `getcwd` would never recover from a remote rename. |
| One node per inode, and another only where needed (chosen) | Below. |

## The rules of `NodeTable`

1. A thread's last two looked-up names may be the source and destination of a rename. They never get the same node, unless the link count exceeds 1 and the
   ctime is equal. The kernel then sends the rename, and the cluster decides. This needs only the thread id in the request.
2. A directory below a new parent gets a new node. One exception repairs `getcwd`: a call that the kernel is known to retry gets the old node, once. The move counts as
   done when the thread continues in that directory; a retry gets a new node. `/proc` only enables this exception.
3. A result that was prefetched before a local rename must not move a node back, so names carry a version.
4. For anonymous callers a node keeps one name. Hard links share the node that was opened, until a lookup finds that only the ctime has changed.
5. All opens of a file use one node, so mappings stay coherent. An open through another node fails with ESTALE, and the kernel's retry gets the open one.
6. A rename fails without a request if one name's dentry is above the other's, which is outdated after another mount has moved an open directory. The mount
   compares that distance with the cluster's, and if it differs gives the ancestor a new node and answers ESTALE. This needs `/proc`, to recognize the rename.
   Its first versions let ESTALE reach the caller: in a `link`, at an earlier component with the destination's name, and after a lookup of the thread's previous call.
   After a move of rule 2 that the thread did not confirm, the dentry may be below either parent, so the search follows both. A wrong guess costs the rename's one retry.
   If the comparison fails (EACCES, or a removed directory), the cluster decides too; see [findings 16 to 18](independent-check.md#fourth-check-the-last-mount-fix).
7. The kernel marks a rename's replaced directory as removed, also if it is another node of the source. So consecutive lookups of one directory get a new node.

## What remains, for anonymous callers only

Sharing a page cache requires one node, an exact rename requires two, and without a thread id an `open` and a rename look alike.

- Rule 5 uses the only retry. With four threads renaming an open file back and forth, 15 of 2,000 opens failed with ESTALE. The test permits that error in this configuration only.
  Concurrent opens of three links failed in about 10% of all calls while a fourth was renamed or an xattr was set in a loop.
- Rule 4 misses a rename of a hard-linked file that coincides with another change of its attributes. Its first version shared the node always, and the test's balance was -34.
  Treating every ctime change as a rename would be exact, but was rejected on paper: opens would fail whenever links are being added, as workflow engines do.
- Also rejected: `direct_io` on the second node (shared mappings fail with ENODEV), and refusing anonymous callers.

## Tests

The 39 cases passed six times in a row, and twice under ThreadSanitizer; the 15 races passed three more times there. A mount no longer sends entry invalidations, so it cannot be killed in one.

The review found one more dependence on `/proc`: another user's write to a set-ID file failed with EPERM, because the mount could not recognize the kernel's `chmod`.
With `FUSE_HANDLE_KILLPRIV` the kernel sends none.

`OnlyOneOfTwoIdenticalRenamesSucceeds` failed once on a loaded machine: exactly one rename succeeded, but it was the one that a stopped mount should have blocked.
The inferred cause is that SIGSTOP takes effect asynchronously. The fixture now waits until every thread has stopped; the assertions are unchanged.
