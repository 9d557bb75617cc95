# A mount under mount(8)

A model that tried Canopy as a site's engineer found that `mount -a` stacked a second mount, `relatime` and a remount were refused, `atime` was ignored, and a crashed mount's mount point was reported as absent.
`df -i` showed the data directory's inodes, and the mount kept the memory of its largest `find`.

| Problem | Choice | Rejected |
| --- | --- | --- |
| `mount -a` compares the entry's source, `mount`, with that of the mount table | The source is `mount`. mount.fuse3 passes it as the subcommand, so a remount without an entry works too. | Another fstab line would break existing ones. Succeeding on a running mount would hide different options. |
| mount(8) repeats all options in a remount, so a changed one looks like any other | The mount returns its settings in an xattr, and the remount refuses a difference. | Ignoring them is an option without effect. |
| Options without effect | A list of permitted ones. `dev` and `suid` must stay on it, because mount.fuse3 adds them. | |
| A crashed mount | Root detaches it just before `mount(2)`. | Detaching it first: if the cluster is down, jobs would write into the directory below. |
| `relatime` | An open for reading sets the atime by Linux's rule, and keeps the ctime. It is off by default: it adds a commit to the first open after each change. | Setting it in `READ` misses cached pages, and so programs and mappings. |
| `df -i` | Each renewal carries the session's shard's entry count plus the mean of its peers' load reports for each other shard. That is exact in a small cluster within seconds, and a sample in a large one. | Asking every shard in `statfs`: monitoring agents call it on every host, so the load grows with hosts times servers. |
| Memory | The tables shrink below an eighth of their capacity, jemalloc purges on a background thread, and a worker ends after 2 s without a request. | |

With only the first two changes, a `find` of 40,000 files grew the mount by 43 MiB, of which 9 to 13 remained with 28 to 49 threads, and 5 without jemalloc's thread caches. After 64 concurrent readers, 29 to 35 of
about 70 MiB remained. Each idle worker's cache keeps scattered pages resident. The test's limit was inside that range, so it failed when the burst of `FORGET` requests happened to start many workers.
My first comparison had few workers, and wrongly cleared the caches. The test now starts 64 workers, and failed 3 of 3 runs before idle workers ended.

**Tests.** `tests/cluster/mount_options_test.cc`, and `MountTest.ReturnsMemoryOfForgottenInodes`.
