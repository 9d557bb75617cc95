# On NFS, a write above `wsize` showed or left zeros

Found by a model that tested the mount in virtual machines. With `wsize=65536`, a reader of a growing file got runs of zeros from inside an append of 512 KiB. On full storage, an append returned a short count, but the file kept a gap and later parts of it, and the next append followed those.

**Cause.** The mount passed up to 1 MiB to one `pwrite`. With `O_DIRECT`, NFS sends its parts in parallel, and the server executes them in any order. A later part raised the size first, or took the last free blocks.

**Fix.** The mount writes consecutive parts of at most `wsize`. After a short count it reads the size again.

| Option | Result |
| --- | --- |
| Dividing only writes that extend the file | A holder of the shared capability does not know the size, and a failed write into a hole would still leave unreported bytes. |
| Truncating after a failure | Removes bytes that readers have seen, and leaves the zeros of the first symptom. |
| Taking the limit from `statfs` | `f_bsize` follows the option `bsize`, if given. `/proc/self/mountinfo` has `wsize` itself. |

**Cost.** A write of 1 MiB takes 16 consecutive round trips at `wsize=65536`. It still takes one at 1 MiB, which Linux servers with several GiB of memory offer.

**Test.** `test_reader_gets_no_zeros_from_a_large_append` and `test_short_append_ends_at_its_count` of `make test-nfs`.
