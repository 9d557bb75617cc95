# Kernel timeouts for sites that accept them

## Problem

An exact mount pays a FUSE request for every component of a path, and a round trip for every call. So ten Python imports took 4.6 s and MooseFS 2.5 s, which caches attributes for a second.
An earlier prototype showed that kernel timeouts remove most of that, and that they give wrong answers which the default must not give. So they are an option of one mount, `--cache-seconds`.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Path prediction | Keep it; or one lookup per uncached name | Off. A prediction is bound to its system call by the getattr that starts each walk, which the kernel now skips. An unused result could answer a later call, after this mount's own unlink. |
| Absent names | Cache them, as NFS does; or not | Not. A reader that has polled for a file would miss it after its writer's `close`. |
| Opens | Refresh the inode; or look up its last name | The name, at the same cost. Otherwise an append goes to a file that a rename has replaced. On a mismatch ESTALE makes the kernel repeat the walk. It repeats only once, and a reopen through `/proc/self/fd` has no name, so the mount tracks each thread's attempt. |
| Directory times | Omit the entries' changes; fetch them always; or depending on the call | Fetched with each lookup, because a later `stat` uses the cached ones. The kernel asks again after each own change of an entry. Unless that is for a `stat`, it gets the known attributes without a timeout: the times of a divided directory need all its shards. |
| Listings | READDIR; adaptive READDIRPLUS; always | Always, for the first 10,000 entries. The adaptive mode covers only the first request when `ls -l` reads all names before its first `stat`. A page that is older than an own change adds no dentry. |
| Root squash | Cache every name; or those that everyone may reach | The latter, as in sealed trees. The kernel would let root pass a private directory. |

## What failed

- **"A file that has a writer" is not its writer count.** A `fork` and `exec` close a duplicate, whose flush ends the registration for up to a second. A test then cached a file that was being written. Files with an mtime under a second old are now exempt too.
- **SQLite failed between two mounts** with "unable to open database file". It checks for its journal with `access`, and the name was still cached after the other mount's unlink. The exemption now covers the name as well.
- **`mkdir` in a directory that another mount had removed and made again failed with ESTALE.** `filename_create` in `fs/namei.c` does not repeat a failed lookup of the last name. That lookup now reports an absent name, and the creation itself fails with ESTALE, which the kernel does repeat.
- **An open overwrote a renamed file,** found by a model that tested the mount. After another mount's `mv result result.1` and a `stat` of the new name, the node had two dentries. An OPEN does not say which it used, and the
  check of the node's latest name passed. Such a node is now opened only after a lookup in the same call, which ESTALE forces. So each open of a file with two cached hard links walks its whole path again.
- The same model found that a refusal outlived a repetition that had ended with ENOENT, and exempted the next identical call. A failed lookup now ends the attempt.
- A rename onto the new name of its own cached source returned success without a request. The destination now gets a second node.

With the option, fsx, fsstress on two mounts and pjdfstest give the same results as without.

## Result

In [one run beside the peers](../docs/comparison.md#everyday-work-on-a-mount), the five cases that only read took 31 to 79% of MooseFS's time. Those that write miss the target of MooseFS's time, because each change still waits for its commit:
`tar -x` took 1.33 times as long, `git clone` 1.10, the tasks 1.51 and 1.31, and `rm -r` 2.1.
