# A read into a shared mapping is lost if its pages are dropped meanwhile (open)

Found by a model that tested the mount.

## Symptom

Without passthrough, a program passes a shared mapping of a Canopy file as the buffer of a `read` from Canopy, and calls `msync`. If another mount changes any page of the mapped file during that `read`,
the bytes can be missing: in 21 of 234 reads of 4 MiB, with a write every 10 ms. [Recalls](mount-page-writeback.md) introduced that trigger. Before them, an unlock of the file on the mapping's own mount
already had the same effect (30 of 268 reads).

## Cause

A read with `direct_io` pins its destination before it sends the request, and the reply fills the pinned pages. The mount's invalidation (`invalidate_inode_pages2_range`) removes a page from the file
whatever its reference count. So the bytes reach a page that is never written back. `O_DIRECT` reads of other file systems pin their destination too.

## Attempts

| Option | Outcome |
| --- | --- |
| Recall only the changed range | A prototype with a fixed range lost 0 of 319 reads. But the mount keeps pages, and so a token, and every later write must recall again: 4.4 ms instead of 0.08 ms per write, on a loaded machine. It covers neither a write to the same page nor a growth, an unlock or an `open`. Not adopted. |
| Defer a drop while an uncached read is in flight | Not built. The kernel pins the pages before the mount learns of the read, and the source can be another mount or file system, as in the test. |
| Repeat or fail the read | Not built. The request does not name its destination, and no reply makes the kernel repeat it. |
| A token per range of pages | Not built. It would remove the cost of the first option, and is the next one to try. |

## Workaround

Read into ordinary memory, and copy the bytes to the mapping.

## Tests

`MountPageRecallTest.RecallKeepsReadIntoMapping` expects this failure.
