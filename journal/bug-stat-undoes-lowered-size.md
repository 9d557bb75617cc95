# A `stat` undid the lowering of the kernel's size

Found by repeating the tests of real processes at a load average of 130 on 32 cores. No release has this bug.

**Symptom.** `lseek(SEEK_END)` returned the size from before another mount's truncation, while other threads called `stat`:
`MountSizeTest.SeekSeesRemoteTruncationDuringStatCalls` failed in 2 of 8 runs, each with one of 900 seeks.

**Cause.** The handler of a `stat` read the object's size, and was preempted. The truncation and the seek's lowering followed. The handler then took its size
for a growth, and raised the kernel's size before `lseek` read it. `CachedSize` read the size again only after a local write or truncation. A trace showed
about 130 raises to the outdated size 100 in one run; the mount corrected nearly all before a seek saw them.

**Fix.** A lowering counts like a local truncation: after the first one, a differing size is read again, and a read that overlaps one is repeated.

**Cost.** One more `statx` of the object for a reply with a changed size, in a file that has shrunk while it was open.

**Two more orders** remained in 0.4, both found by reading the code.

- A raise releases the mutex to wait for a binding reply or an invalidation, and a lowering could pass it. It cannot just give up then, because its size may be the newer one, so it now reads the size again.
- A growth and a truncation between two seeks need no lowering, so nothing marked a size from between them as outdated. Each seek now counts as a lowering, which extends that `statx` to every file that was sought or opened for writing.
  Only a read with a larger result than the seek's is repeated; otherwise a series of seeks could starve a `stat`.

**Tests.** `CachedSizeTest` forces each order.
