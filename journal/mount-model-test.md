# Two mounts against a model

## Problem

Five rounds of scripted tests of the page cache each found another fault. The simulator has no kernel, so it cannot find them. The redesign of file contents needed a test that was derived from the contract, not from the code.

## Options

| Option | Outcome |
| --- | --- |
| Repeat each call on ext4, and compare | Too strict: close-to-open permits old bytes. It also has no answer after a crash. |
| Record a concurrent history, and search for a linearization | Contents are not linearizable across mounts, and the search over bytes has no useful bound. |
| One caller with a list of versions, and concurrent workloads whose data describes itself (chosen) | Exact where the contract is, and a violation comes with the calls that led to it. |

The single caller changes a file only through a mount that must see its latest version, except for appends. Otherwise the contract leaves the result open. Reads and `stat` go through any mount.
After a crash, the model accepts any mix of the versions since the last `close`, sync or unlock, and then requires that the observed one persists.

## Traps

- A call on a killed mount may take effect later. A round ends if an interrupted change of names is not visible yet, and a writer stops after an interrupted rename.
- A mapping of a killed mount raises SIGBUS. Copying through a memfd turns that into EFAULT.
- Each run of a mount has its own mount point, so that a call during the restart cannot reach the next one unnoticed.
- The first report had the last 60 calls. An inversion of mtimes shows hundreds of calls later, so it now has the whole round.

## What it does not check

It does not pause a mount, cut a network or lose a host's cache, so no session of a live mount expires, and `fsync` is as strong as `close`. It makes no call that `docs/mount.md` lists
as a remaining violation, except for reads of a growing file. On NFS it allows 20 ms in the order of mtimes, for the documented error of up to 10 ms.

## Results

- **0.1** on ext4 reached the limit of 20 violations within seconds: access against the mode, a `stat` that found an unlinked name, mtimes in the wrong order, an outdated size, and `fallocate`.
- **0.1 on NFS** (two `nosharecache` mounts in a guest with Linux 6.12) lost closed appends and stripes, returned zeros, and read old values under a lock. No round of `appends` passed.
- **An early build of the redesign** inverted mtimes by 1 to 5 ms in 5 of 57 rounds; the earlier write had a tick of the kernel's coarse clock.
- **In an emulated guest** the cluster never started. Repeated requests to a slow etcd each opened a TLS connection, and etcd did nothing but handshakes.
- **One hour each at 2fe2a32**, which precedes the last fixes of the mount, found no violation. Each run had as many mount crashes as server crashes: 375 on ext4, 48 on NFS and 51 on Linux 6.1.
  The last two ran in emulated guests, and so passed far fewer rounds.
- **One hour on ext4 at 51ad0ff** (seed 100; 1,038 crashes each of mounts and servers, 6,834 moves, 63,686 rounds) found one violation. After an append that followed another mount's bytes, a lock did not
  raise the kernel's size, so `sendfile` ended early. The mount had taken the inode's size as an upper bound, although it was a writer itself. The round failed on each replay, and passes since f2cfb0c.
- **Three runs in emulated guests did not complete:** on NFS and on Linux 6.1 at 51ad0ff, and on NFS with that fix. None reported a violation of the contract. But each stopped injecting faults when its wait for a healthy
  cluster failed, the first two after 20 to 29 crashes of each kind and the third before 10, and each then had a round that took over ten minutes. The host's load average was 40 to 125 on 32 cores, and TLS handshakes
  with etcd timed out. Lack of CPU time is the probable cause; that was not proven.
- **A run on ext4 with that fix gave no result.** Its log ends after 720 crashes of each kind, at about 43 minutes. Whether it hung was not determined.
- **One hour each at 13ae94f with the change of 0c6aafe** found no violation (table below). The guests had four emulated cores and a raised priority, on a host with a load average of 50 to 100.
- **Shorter runs at 9c7bca9 found two violations that those hours had missed,** both in older code. On ext4 (seed 121, 450 crashes of each kind), a write kept the mtime of its predecessor. On NFS (seed 122, a mean fault interval
  of 15 s), a closed append was missing within 8 minutes. [Their causes](mount-contents.md#races-that-the-model-test-found) are races, so a clean hour in a slow guest is weak evidence. Linux 6.1 had none in 16 minutes.
- **One hour each at ca9c13d, after the last fix of the mount,** found no violation (second table). Nor did an hour of seed 121 on ext4 at b7c6ed4, with 1,015 crashes of each kind.

| The hours at 13ae94f | Seed | Crashes each of mounts and servers | Moves | Passed rounds | Of `files-0` and `files-1` | Of `permissions` |
| --- | --- | --- | --- | --- | --- | --- |
| ext4 | 111 | 961 | 6,403 | 47,507 | 2,568 | 1,615 |
| NFS 4.2, Linux 6.12, emulated | 112 | 141 | 271 | 569 | 44 | 1 |
| ext4, Linux 6.1, emulated | 113 | 148 | 262 | 624 | 28 | 1 |

| The hours at ca9c13d | Seed | Crashes each of mounts and servers | Moves | Passed rounds | Of `files-0` and `files-1` | Of `permissions` |
| --- | --- | --- | --- | --- | --- | --- |
| ext4 | 131 | 1,044 | 7,005 | 73,804 | 3,606 | 2,290 |
| NFS 4.2, Linux 6.12, emulated | 122 | 59 | 272 | 1,576 | 56 | 15 |
| The same | 132 | 107 | 337 | 1,311 | 48 | 3 |
| ext4, Linux 6.1, emulated | 133 | 76 | 319 | 1,811 | 55 | 12 |

## Scripted cases

With the program of those hours, 20 independently written cases pass on ext4. With `--passthrough off`, three fail as `docs/mount.md` lists: two of `sendfile`, and a store to a mapping beyond the cached size.
On NFS only that store fails. The case for prefetched lookups exceeded 400 s in that guest, and passed in 125 s in another with the program of 605f133; each of its calls took up to 2 s there.
At f2cfb0c, pjdfstest passed 8,823 of 8,827 checks, and on Linux 6.1 only that store failed; the case for `O_SYNC` needs Linux 6.5.
