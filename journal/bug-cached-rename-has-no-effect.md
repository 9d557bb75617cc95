# With `--cache-seconds`, a rename succeeds without effect (open)

Found by a model that compared the manual with its promises. It is fixed for every caller that the mount can trace.

**Symptom.** Another mount gives a file a second name, and puts a new file under the first. A rename of the first name onto the second then returns success, and changes nothing.

**Cause.** The kernel takes the source from its cache, and looks up only the destination. If both have one node, `vfs_rename` returns 0 without a request.
The mount gave the destination a second node only if the file had one link, and the system call was a known one.

**Fix.** It now does so for any number of links, and recognizes the rename of io_uring or a 32-bit program by the caller's kernel stack. The cluster then decides by the names.
The second node gets no timeouts, because the kernel would not update it for a change through the first. So such a rename costs a request, and the next use of its name a lookup.

**Open.** An untraceable caller's lookup does not show that it belongs to a rename.

| Option | Outcome |
| --- | --- |
| A second node for each such lookup of a second name | Rejected: two concurrent opens would get different nodes, and the kernel repeats an open only once after ESTALE. |
| ESTALE for that lookup, so that the kernel revalidates the source | Rejected: the kernel does not repeat `mkdir` or `link` after it. |
| No entry timeout for files with several links | Rejected: the source may have been cached while it had one, and conda's environments consist of such files. |

**Tests.** `MountCacheSecondsTest.RenameOntoLinkOfCachedSourceIsSent` and `RenameOfTwoLinksOfOneFileChangesNothing`; `UntraceableRenameOntoNewNameOfCachedSourceIsSent` is expected to fail.
