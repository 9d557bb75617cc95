# Memory and disk limits

A server must shed ranges and then refuse creates, and never be killed for memory. The options below
were compared on paper; only the chosen ones were built.

**What to measure.** The resident size is what the kernel kills for, but the heap returns only whole
huge pages, after a minute, so ENOSPC would outlast the unlinks. A record count ignores xattrs,
symlink targets and the retained log. The allocator's live bytes cover those and fall with each free.
They omit fragmentation, which is one reason for a limit of two thirds.

**How a primary learns of a full backup.** Through the cluster map, the limit would depend on etcd.
The level is one byte in each `AppendReply` instead.

**Two thresholds before the limit.** With one, an importer would fill up to it and export the same
records again. A shard imports below 80% and sheds from 90%, so no timer or history is needed.

**Declining imports.** A handoff has left its exporter when it arrives, so it cannot be refused. The
importer takes it and tells the exporter to cancel the rest, which bounds the excess by one window.

**Abandoning a snapshot.** Wrong guess: a backup that resets its session waits for the next heartbeat.
The simulator counted 65 attempts in one second for three replicas, where heartbeats allow about 30.
A server above the margin now starts sessions only at its own heartbeats.

**Result.** Three servers with `memory_limit_mib = 400` refused `bench load` after 4.1 million
entries. Their peak resident sizes were 490 to 493 MiB, which includes up to 64 MiB of prefaulted
heap. That limit is the default for 600 MiB of memory. One run, without an enforcing cgroup.

**Two suspected leaks.** In ten rounds of importing and removing 20,200 directories, three heaps grew from 13-19 MiB to 30-39 MiB. They fell to
18-27 MiB when the retry records expired after eleven minutes; the rest was not traced. One run. A primary without backups does not grow its log with the
writes that it is offered (`CapacityRecoveryTest.PrimaryWithoutBackupsHasABoundedLog`).

**The cap in the tests of client limits did nothing.** It was `RLIMIT_AS`, set after the server had reserved its heap's
address space. A check of the peak resident size showed 830 to 880 MB with 150 clients that do not read, although their
queues are limited to 128 MiB. Wrong guesses: the allocator (680 to 740 MB when it purges at once), and replies that await
a commit (850 to 890 MB with a total limit of 32 MiB, which stays because they grew with the client count). A heap profile
had 647 of 667 MB in send queues, which kept their capacity while they drained. They now shrink, and the peak is below 512 MiB.
