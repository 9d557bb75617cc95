# The fewest requests and commits per file

## Problem

A program on a mount has one call outstanding, so it waits for each request and commit in turn. In 0.3, `rsync -a` took 19 requests and 6 commits per entry, and `tar -x` 5 and 4.
I logged each request to the cluster with the FUSE opcode and the system call that caused it, on Debian 12's Python library (1,500 entries).

## The floor

An exact answer must come from a request that starts during its system call. So a call with a path needs one read, an `fstat` one, and each change one commit.
The lookup cannot share the change's request: the kernel decides between them, and a read-only mount or a security module can still refuse. `close` needs a commit unless an earlier call has carried the settlement.

| Per regular file, or task | Reads | Commits | Floor | Calls |
| --- | --- | --- | --- | --- |
| `tar -x` as root | 2 | 3, before 4 | The same | `open` and create; `futimens` with the settlement; `fchown` without effect; `fchmod` |
| `tar -x` as a user | 1 | 2 | The same | Without the last two |
| `cp -a` | 2 | 3 | The same | `open` and create; `fstat`; `futimens`; the ACL that sets the mode |
| `git clone` | 3 | 2 | The same | `lstat`; `open` and create; `fstat` with the settlement |
| `rsync -a` | 14 | 5, before 6 | About 10 and 5 | Create; `fchmod` without effect; `close`; `utimensat`; `fchmod`; `renameat` |
| A task of five files | 17.7 | 13.8 | 15.7 and 13.8 | Two commits and two reads per file; `mkdir`, `symlink`, `rename`, `stat` |
| `rm -r` | 2.5 | 1 | 1.5 and 1 | Reclamation adds 0.13 commits in the background, before 2 |
| `ls -lR`; `diff -r`; `git status` | 2.3; 2.1; 1.3 | 0 | The same | One per call; `ls` also reads the ACL |
| `open`, `read`, `close` | 1 | 0 | The same | |
| An append; an overwrite with `O_TRUNC` | 1 | 2; 3 | The same | The capability; the truncation; the settlement |

**Wrong guess:** that much could be merged. All reads above the floor are [repeated checks of a directory](mount-lookups.md#repeated-checks-of-the-entry), which this entry does not change,
and only two kinds of commits were avoidable.

## Changes

Commits per file of `mount_benchmark.py --files 400`, one run each. They include the directories and the reclamation of earlier rows.

| Change | Gain | Cost |
| --- | --- | --- |
| A `chmod` or `chown` without effect keeps a recent ctime | `tar -x` 4.2 to 3.2; one less for `rsync -a`, whose total fell from 7.2 to 5.3 | The ctime can precede the call by 10 ms |
| The reclaimer claims and erases 16 orphans per request | In the logged run, 2.2 background requests per entry became 0.11 | A batch that a move divides is a transaction |

POSIX lets even such a `chmod` raise the ctime, and ext4 omits that only within one tick of its clock; since Linux 6.13, only if no `stat` has returned the ctime.
The mount follows that rule, and only for a file that it has created and still has open. A `stat` on another mount does not count. The request remains, because another client may have changed the mode.

## Rejected on paper

| Design | Why not |
| --- | --- |
| Create the object during the create's commit | Its name has the inode number, which arrives with the reply. An earlier reply would cost each create a packet. |
| The same with `O_TMPFILE`, and a link at the first write | NFS, where a create is slow, lacks it. Locally, creating the object was 12% of the mount's CPU time per file, but three quarters of that was `recently_deleted`, which ext4 runs only without a journal. |
| Create the object just after the reply | The first write follows within one FUSE round trip, and each empty file would get an object. |
| Answer the lookups of a create from memory, and let the server verify them | On a read-only mount the kernel sends no create, so an existing file would give EROFS. |
| Answer the `fstat` after a create from its reply | Another client's `chmod` or `link` can precede it, and recalls nothing. |
| Leave the settlement of `O_TRUNC` to the `close` | The library and backups would see the old size after the `open` has returned. |
| End an empty file's registration without a commit | The create does not know whether a write follows. That commit already follows the `close`. |

`MountTest.FileCostsTheFewestCommits` has the counts that do not depend on time, and `SettlementTest.ChmodWithoutEffectKeepsOnlyARecentCtimeThatItNames` the rule for the ctime.
