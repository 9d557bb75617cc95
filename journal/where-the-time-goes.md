# Where the time of a burst goes

## Question

At full size (64 servers, 20,000 clients, 400,000 operations/s), how far is release 0.3 from the least time that the machines allow, and are the machines busy,
waiting, or held up by a few of them? One machine cannot answer that: its clients and servers share the cores, and it has no network.
The same series compares `relay_reads = false` and a longer sync interval with the defaults, since both trade packets for hops.

## Method

Release 0.3 with default settings ran `task-directories` on 64 server machines of 4 vCPUs, with 936 client processes on 78 machines of 3 or 4 vCPUs and 2 million files.
Three bursts of 3 s add 50,000 creates/s each. A first echo found 20 machines at three times the median, and two more with a slow echo; they were replaced. No run had a wrong or unknown result, and
every final tree was exact. Times are in ms and open loop. A range covers the bursts of the runs: six of Canopy in two runs, three of the echo in one.

**The machines were far worse than in [earlier series](burst-series.md), where the echo's longest call took 132 ms.** Their hosts took a median of 15% of the CPU time, and up to 78%.
Replacing machines did not help: 16 client machines were impaired before it, and 14 after it. At most 4 may be, so **these runs do not test the 300 ms promise.**

The limit is counted from the bare TCP echo with the same schedule, on the same machines. A durable write needs two round trips and a sync of about 0.2 ms, so its least median is twice the echo's
plus 0.2. For a tail the limit is the echo's own, because a stall delays one round trip as much as two. The job's schedule takes 20 s.

## The table

| | Canopy | Limit | Ratio |
| --- | --- | --- | --- |
| **The whole job,** until its last reply | 30.1 and 33.0 s | About 26 s | 1.2 |
| Median write between bursts | 21 | 9.7 | 2.2 |
| A write of an onset: median | 30 to 196 | 10 to 11 | 3 to 18 |
| The same: slowest 1% begin at | 2,494 to 9,535 | 875 to 4,328 | 2.2 to 2.9 |
| Onset p99.9 of the worst burst: all machines | 8,978 and 11,993 | 6,062 | 1.5 to 2 |
| The same: the unimpaired ones (61; the echo's 64) | 1,032 and 1,073 | 422 | 2.5 |
| Longest write: all; unimpaired | 11,141 and 14,583; 1,650 and 1,725 | 7,624; 1,299 | 1.5 to 1.9; 1.3 |
| Longest call time | 1,480 and 971 | 534 | 1.8 to 2.8 |
| **Phases,** by client machine | **Half; 90%; the last** | **The echo's** | |
| First reply, after the burst's start | 54 to 293; 92 to 327; 674 to 6,500 | 4 to 5; 22 to 40; 260 to 1,865 | **6 to 30** for half, against two round trips |
| Relief | 200 to 1,850; never; never | 0; never; never | |
| Last reply, after the burst's end | 97 to 193; 886 to 2,242; 7,393 to 13,695 | 47 to 88; 620 to 811; 4,060 to 7,125 | 2 for the last |
| **An onset's CPU time,** median machine | **Servers; clients** | **The echo's** | |
| Computing (user) | 10 to 11%; 13% | 4%; 7% | |
| Sending and receiving (kernel, with the network's tunnels) | 35 to 38%; 34 to 37% | 30%; 33% | |
| Taken by the host | 14 to 16%; 15 to 18% | 13%; 14% | |
| Idle | 38%; 32% | 53%; 45% | |
| A server's disk is busy | 44% of the time | 0 | |
| A server's event loop: running; waiting for a CPU | 40 to 41%; 23 to 25% | 13%; 11% | |
| **What the fastest 90% of an onset's writes waited for** (one traced run) | | | |
| In a server, without an incident: commit, queue or forward | 16% | | |
| A slow log write of a backup or the primary | 12% | | |
| A pause or the receive queue of the primary or a backup | 12% | | |
| The network, without an incident | 15% | | |
| The client: scheduling, pacing, pauses | 16% | | |
| Unmatched, and causes below 2.5% | 29% | | |
| **Why the last were last** | | | |
| Client pauses, gaps and queues in the slowest 10% of an onset's writes | 64% of their time; four machines hold 65% | The same machines | |
| Steal time of the four slowest client machines | 55 to 70% | | |

The longest write of a client machine follows its steal time (correlation 0.75 and 0.65). Such a machine cannot keep its schedule: one of the slowest 0.1% of the writes ends a chain of 150 calls.

With a quarter of the background (100,000 operations/s), 9 to 12 client machines were still impaired. The unimpaired ones had an onset of 411, 409 and 542 and a longest write of 817, 574 and 711;
the echo had 91 and 276. Half of the machines had their first reply after 35 to 244 ms in the first two of these runs, and the echo's after 3.5.

## What follows

1. **The tail is the slower machines',** and the echo has it too. Canopy can only give such a machine less to do: its own process takes 15% of a client machine, and the kernel and tunnels, which follow
   the 4.6 packets per operation, take more than twice that.
2. **The largest gap that is Canopy's own is the first reply of a burst.** No machine gets any reply for 35 to 290 ms, and then half to 90% of them get one within about 40 ms. So the first writes wait together, probably for
   the split, although the network delivers in 5 ms. That is a matter of coordination, and it holds at a quarter of the load too.
3. **No server is saturated.** The busiest event loop ran for 55% of an onset. But a loop waits for a CPU for a quarter of the time, beside the tunnels and its own threads, so fewer packets and wake-ups shorten every hop.
4. The disk is busy for 44% of the time at any load, since each turn syncs. Slow log writes are an eighth of a typical write.

## What failed

- **The comparison of settings was abandoned** after one run with `relay_reads = false`: median write 16 instead of 21, median read 16.5 instead of 17, onset of the unimpaired machines 1,620. One run under this noise decides nothing.
- The first slow echo sent each message only after the previous reply. A machine with round trips of 25 ms then fell behind without bound and counted as impaired. It now sends on schedule.
- Wrong guess: replacing the outliers of one echo would give a quiet set. Steal time moved to other machines as soon as the load did.
- Joining the captures takes the coordinator two minutes per traced run, during which all machines are idle. Trace one run of a series, not all.

## Second series: entry shards, failovers and relayed reads

**Question.** The simulator predicts that entry shards remove most of the wait for a burst's first reply, that a failed owner now costs under 300 ms, and that relaying reads only without load saves a tenth of the packets.
Does that hold on a real network? One machine cannot say: its round trip is too short to enable entry shards, and its packets cost the sender only. Half of the full size has the same load per server and the same burst at its first owner.

**Method.** 32 server machines and 39 client machines of 4 vCPUs, 468 client processes, 20,000 clients, 500,000 files and 200,000 operations/s. Two bursts of 2 s add 50,000 creates/s each. The new build is 0afb0403.
Cells are the median and range of three alternating runs, in ms. No run had a wrong result or tree. No machine was replaced, and no run was traced, so packets were not counted.
Up to four client machines were impaired in a run, and often two, where the limit is one in twenty. The bare echo had an onset of 115 and a longest call of 309 (one run).

| `task-directories` | 0.3 | New | New, `relay_reads = true` |
| --- | --- | --- | --- |
| First reply of half the machines, six bursts (echo: 2.5) | 31 (16–36) | 20 (16–30) | 30 (23–34) |
| Onset p99.9: all machines | 180 (133–348) | 120 (78–268) | 163 (104–276) |
| The same: the unimpaired ones | 101 (90–170) | 90 (79–245) | 104 (83–163) |
| Longest write: all machines | 484 (380–687) | 404 (232–638) | 314 (278–504) |
| The same: the unimpaired ones | 251 (159–340) | 201 (189–638) | 278 (171–314) |
| Relief | 200 (200–500) | 50 (50–350) | 50 (50–200) |
| Median read between bursts | 5.8 (5.7–6.1) | 6.6 (6.3–7.4) | 5.8 (5.7–6.3) |
| Median write between bursts | 7.8 (7.4–7.9) | 7.6 (7.0–8.4) | 8.8 (8.5–9.4) |
| CPU time per operation in µs: servers; client machines | 75; 269 | 77; 250 | 78; 281 |
| **`hard-links`,** unimpaired: onset | 203 (171–219) | 178 (157–401) | 318 (150–347) |
| The same: longest write | 295 (223–331) | 431 (273–681) | 410 (250–439) |
| **The owner pauses** 30 ms into the burst: longest write until 2 s later, all machines | 620 (414–1,585) | 789 (311–821) | |
| The same: of the whole run, unimpaired | 437 (320–485) | 354 (234–380) | |
| **`ancestor-rename`,** one run, unimpaired: onset; longest write | 183; 406 | 403; 492 | |

**What follows.**

1. **The 300 ms promise is still missed,** and the ranges of all tails overlap. The simulator's large gains did not appear. Its adverse case is a slow owner behind 936 processes; here 0.3's first reply was already ten times earlier than
   in the first series. So half the size was too small, or the machines too good, to test entry shards. That was my wrong guess.
2. **Relaying only without load stays the default.** It makes a write 1.2 ms faster and saves the client machines 11% of their CPU time, and a read is 0.8 ms slower. The setting stays for sites that mostly read.
3. **Entry shards cost six times the forwards** (0.078 against 0.013 per operation). With the same relaying as 0.3, the median write is 1 ms slower, probably for that reason.
4. `hard-links` and `ancestor-rename` never had relief, and their longest writes may be worse than in 0.3. Two of the six new `hard-links` runs had a false failover, and no run of 0.3 had one. Neither was traced.

## Third series: the full size, traced

**Question.** Half the size could not show whether entry shards shorten a burst's first reply, and `hard-links` and `ancestor-rename` were not traced. Where does the time of these three workloads go
at full size, with the slow first owner and the 936 processes that only separate machines have?

**Method.** The machines and load of the first series, with two bursts of 2 s. The new build is cb185a6e. No machine was replaced. No run had a wrong result or tree. Hosts took a median of 11 to 18% of the CPU time,
and up to 68%; 2 to 14 client machines were impaired where at most 3 may be. **So these runs do not test the 300 ms promise either.** Times are in ms.

| `task-directories` | Echo (one run) | 0.3 (three runs) | New (three runs) |
| --- | --- | --- | --- |
| Median read; write between bursts | 7.0 | 15 to 28; 18 to 32 | 18 to 21; 20 to 23 |
| Onset p99.9 of the unimpaired machines | 427 | 502, 2,114, 2,159 | 505, 775, 1,464 |
| Their longest write | 886 | 1,209, 3,304, 3,463 | 988, 1,799, 2,340 |
| Longest write of all machines | 886 | 4,427 to 11,788 | 2,533 to 27,384 |
| Longest call | 443 | 634 to 1,365 | 644 to 1,603 |
| Forwards per operation | | 0.007 to 0.009 | 0.075 to 0.079 |

| One traced run each | `task-directories` | `hard-links` | `ancestor-rename` |
| --- | --- | --- | --- |
| Median write of each burst (limit: two echoes, 14) | 29, 124 | 107, 142 | 44, 142 |
| First reply of half; 90%; all client machines, first burst | 44; 62; 108 | 125; 133; 152 | 75; 85; 819 |
| The same, second burst | 305; 310; 332 | 75; 173; 253 | 57; 82; 2,565 |
| Last reply after the second burst's end | 1,226; 1,548; 2,056 | 1,281; 1,497; 3,338 | 789; 1,565; 12,400 |
| Median server in an onset: computing; kernel and tunnels; taken by the host; idle | 11%; 37%; 14%; 36% | 11%; 38%; 13%; 37% | 11%; 38%; 11%; 39% |
| Its disk is busy; its event loop waits for a CPU | 44%; 25% | 44%; 26% | 41%; 25% |
| The fastest 90% of an onset's writes: commit or queueing; slow log writes; the primary's receive queue | 26%; 17%; 4% | 16%; 16%; 12% | 28%; 10%; 6% |
| Calls in the chain that ends with one of the slowest 10% | 11 | 15 | 25 |
| Why the last were last | One client machine with 68% steal time | The owners of the inodes, and one client machine | One client machine holds 38% of their time |

**What follows.**

1. **The median decides the tail here.** A client makes 22 calls a second, one at a time. At a median of 20 to 38 ms it is busy for 45 to 85% of the time, so each stall becomes a chain of late calls. The echo's clients are busy for 15%.
   A typical read spends 2.6 ms on the way to its server, 8.1 ms there, mostly for the confirmation of its primary, and 2.7 ms on the way back. Fewer hops and packets gain more than a faster split.
2. The first reply of 305 ms followed a false failover of the burst's first owner. Three of the six runs of the new build without a fault had a false failover.
3. Wrong guess: the noise of the first series was bad luck. The echo's median is 1.9 ms on 72 machines and 5 to 7 ms on 143, so the size of the series probably causes it.

## Fourth series: 1,000 servers

**Question.** The simulator shows flat work per server up to 1,000 servers, but no run of 1,000 real servers has ever finished. Does one finish at 1,000,000 operations/s with a burst and a kill, and what does an operation cost
beside 64 servers at the same load each? One machine cannot carry that load.

**Method.** 125 server machines of 8 vCPUs with eight servers of one shard each, 125 client machines, 100,000 clients, a skew of 0.8 and a request timeout of 10 s. The owner of a burst of 2 s was to be killed 30 ms into it;
in the third run its lookup took 16 s, so the kill came after the burst. One run each. Neither 1,000,000 operations/s nor the 64 servers were run.

The first run, at up to 300,000 operations/s, [collapsed after 1 s of load](thousand-servers.md#the-collapse-on-125-machines) into over 2,000 failovers. The other two have the relays through neighbors and the limits that followed from it. Times are in ms.

| Operations/s; creates/s of the burst | 100,000; 20,000 | 300,000; 50,000 |
| --- | --- | --- |
| Wrong results; operations without a result | 0; 0 | 0; 761,149 |
| Differences in the final tree | 0 | 102,317 |
| Median read; write between bursts | 8.8; 13 | 3,129; 2,900 |
| Onset p99.9; longest write | 1,090; 2,743 | 11,076; 20,072 |
| Failovers under load; false ones | 1 (the kill); 0. One false one came before the load | 36; 7 |
| Server CPU time per operation before the burst, µs; forwards per operation | 613; 0.24 | 721; 0.38 |
| Steal time of the server machines: median; highest | 21%; 61% | 24%; 63% |
| Impaired client machines, where at most 6 may be | 14 | 36 |
| Dropped packets: median machine; worst | 0; 3,481 | 0; 57,897 |
| Median server: MiB; threads; descriptors | 67; 18; 561 | 73; 18; 547 |

**What follows.**

1. **A run of 1,000 servers has finished with right answers, at a tenth of the target's load, and missed the 300 ms by far.** Its longest write came before the burst.
2. **At 300,000 operations/s the cluster did not keep up.** There was no storm this time: 16 slow servers, and a few relays per server. The median machine was 39% idle and dropped nothing, so probably a few overloaded ones held most clients,
   each of which has one call outstanding. No run was traced, so that is an inference. The tree starts on few shards, and the ramp gave the balancer 8 s.
3. **No lost write is shown, and none is excluded.** Every reply of the last run was the expected one, and the kept logs name no conflict. The operations without a result include those that a client never began after a timeout,
   and they can explain the tree's differences. The histories were not kept, so the tree was not compared with the acknowledged writes. The same holds for the four wrong results on one client machine of the first run.
4. `status` took 1 to 3 s and `top` 3 to 5 s. An idle machine sent 3,000 segments/s about 9 s after the start, three times the steady rate on one machine; its servers may still have been connecting.

**Next.** Keep the histories, and check the final tree against the acknowledged writes. Replace machines by their steal time. Spread the tree before the load, and record each shard's rate and commit latency. Reproduce the overload in the simulator,
with `tunneled` machines that eight servers share: it has only been run with quiet ones.

## Fifth series: the release candidate

**Question.** The changes for cold caches, slow machines, hot inodes, batching and read confirmations have run only in the simulator and on one machine. Do they shorten the tail at full size, beside 0.3, with and without a fault,
and through 256 mounts? And does an overloaded cluster of 1,000 servers lose an acknowledged write? The fourth series left that open.

**Method.** 64 server machines of 4 vCPUs and 37 client machines of 8, with 925 client processes; otherwise as in the third series. The new build is d205dcfb. Later commits change the servers' handling of snapshots and queries, and rename things.
A first echo and one run of the new build (longest write 6,190; unimpaired 883) named two client machines as outliers, which were removed. Times are in ms. Cells are the median and range of three alternating runs.
None of the 55 runs had a wrong or unknown result or tree. **31 of them had more impaired client machines than the one that the targets allow,** and the worst machine of each run lost 46 to 71% of its CPU time to its host.
No run was traced, so packets were not counted. [The manual](../docs/scaling.md) has the single runs of the other workloads.

| Workload | Build | Onset p99.9, unimpaired | Longest write, unimpaired | Onset p99.9, all | Longest write, all | Longest call | Relief | Impaired |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The echo, before and after the removal | | 190; 573 | 520; 1,748 | 2,507; 766 | 3,303; 1,748 | 319; 332 | 0 | 2; 3 |
| `task-directories` | New | 375 (310–387) | 971 (807–1,208) | 1,917 (311–2,589) | 3,719 (807–4,001) | 526 (366–1,013) | 100 (50–350) | 1, 2, 0 |
| | 0.3 | 1,504 (412–2,467) | 2,290 (1,071–3,407) | 2,441 (1,483–2,802) | 3,407 (2,290–3,906) | 411 (261–505) | 400 (150–700) | 4, 2, 4 |
| `hard-links` | New | 384 (319–510) | 576 (575–851) | 412 (406–510) | 851 (735–1,241) | 400 (340–562) | none | 1, 1, 3 |
| | 0.3 | 205 (202–1,498) | 498 (329–2,458) | 688 (261–1,696) | 1,979 (501–2,810) | 427 (250–594) | none | 4, 3, 2 |
| `flat-populated` | New | 488 (202–679) | 1,159 (521–2,190) | 524 (272–1,335) | 1,316 (1,159–2,415) | 511 (353–1,459) | none | 1, 2, 3 |
| | 0.3 | 533 (365–959) | 1,567 (945–2,059) | 1,044 (836–3,047) | 2,078 (2,059–3,929) | 679 (425–830) | 350, 550, none | 2, 1, 1 |
| `ancestor-rename` | New | 738 (290–1,393) | 1,243 (841–2,307) | 6,062 (1,458–6,750) | 7,128 (2,038–9,388) | 856 (512–859) | none | 7, 1, 3 |
| | 0.3 | 3,224 (3,065–4,625) | 4,691 (3,639–5,436) | 4,588 (4,260–12,780) | 5,680 (5,436–13,505) | 1,906 (1,408–2,630) | none | 4, 4, 5 |
| The owner is killed | New | 238 (197–284) | 561 (434–581) | 510 (198–635) | 1,183 (561–2,105) | 321 (289–355) | 250 (150–300) | 1, 0, 2 |
| | 0.3 | 616 (326–691) | 1,491 (1,136–1,757) | 618 (328–692) | 1,491 (1,136–1,757) | 455 (308–749) | 350 (100–950) | 0, 1, 0 |
| The owner is paused | New | 673 (238–1,762) | 1,154 (845–2,491) | 1,008 (238–1,769) | 2,491 (845–5,567) | 544 (287–2,025) | 50 (50–550) | 0, 1, 1 |
| | 0.3 | 875 (580–1,855) | 2,594 (881–2,612) | 2,327 (1,819–2,949) | 3,197 (2,672–4,328) | 1,093 (615–1,703) | 700 (300–900) | 2, 3, 3 |
| Its rack is paused | New | 1,160 (1,090–3,249) | 2,046 (2,012–4,191) | 1,696 (1,090–7,143) | 2,442 (2,046–8,590) | 1,051 (706–2,517) | none | 2, 1, 2 |
| | 0.3 | 1,526 (1,162–1,979) | 2,268 (2,026–3,898) | 1,991 (1,163–3,473) | 4,196 (2,026–4,482) | 1,121 (1,114–1,803) | none | 1, 0, 2 |
| `task-directories` on 259 mounts, two runs | New | 2,077; 2,268 | 2,394; 2,874 | 4,751; 4,194 | 7,431; 5,299 | 5,878; 4,735 | none | 1, 2 |
| | 0.3 without passthrough | 2,170; 2,534 | 2,481; 3,043 | 2,179; 2,540 | 2,481; 3,043 | 2,345; 2,745 | none | 0, 1 |

A first start of the rack's runs was interrupted by a mistake in the order of the plans, and whatever it measured was overwritten unread.

The next table is of the one run of `task-directories` without an impaired machine, which is also the best. The limit is counted from the second echo, as in the first series.

| | Canopy | Limit | Ratio |
| --- | --- | --- | --- |
| **The whole job,** until its last reply | 13.3 s | The schedule's 13 s; the echo took 13.7 | 1.02 |
| Median read; write between bursts | 10; 11.6 | 4.9; 10 | 2; 1.2 |
| A write of an onset: median | 13 to 16 | 13 to 14 | 1.1 |
| The same: the slowest 1% begin at | 104 to 159 | The echo's 314 to 422 | Below 1 |
| **Phases,** by client machine | **Half; 90%; the last** | **The echo's** | |
| First reply, after the burst's start | 28 to 46; 39 to 55; 45 to 59 | 4 to 5; 14 to 24; 74 to 91 | 3 to 5 for half, against two round trips |
| Relief | 50; never; never | 0; never; never | |
| Last reply, after the burst's end | 41 to 86; 163 to 170; 270 to 474 | 24 to 28; 138; 1,167 to 1,369 | |
| **An onset's CPU time,** median machine | **Servers; clients** | **The echo's** | |
| Computing | 11%; 8% | 3%; 4% | |
| Sending and receiving (kernel and tunnels) | 39%; 23% | 28%; 22% | |
| Taken by the host | 6%; 13% | 10%; 18% | |
| Idle | 41%; 53% | 58%; 56% | |
| A server's disk is busy; its event loop waits for a CPU | 44%; 23% | 0; 9% | |
| **Why the last were last** | Slower machines: one in ten loses over 40% of its CPU time | The same | |

**What follows.**

1. **The promise is missed in every run, and the echo misses it too.** The median write is now within 1.2 times the limit. What stands in the way is the machine that loses half of its CPU time: each of its clients makes 22 calls a second, one at a time,
   so it falls behind once a call takes 45 ms. Only quieter machines can test the promise.
2. On the unimpaired machines, the ranges separate from 0.3's for the onset of `task-directories`, for `ancestor-rename` and for a kill. All other ranges overlap, and the median of `hard-links` is worse. Client machines spend 7% less CPU time.
3. **False failovers are more frequent:** seven of 20 runs without a fault had one, and one of 0.3's twelve. That is the cost of [not suspending early failovers](failover-in-a-burst.md#false-failovers).
4. `flat-populated` had no relief, which 0.3 had in two runs. The background move of its entries may be the cause; it was not traced.
5. **Through mounts, the longest write of all machines doubled,** with a quarter fewer writes above 300 ms. The slowest machines had 70 to 75% steal time in those runs, and 60% in 0.3's first; two runs do not separate the causes.
6. The worst paused owner ran two shards, and both other members of one of them were already marked as slow. That shard failed over after about 100 ms, and calls of 1.5 to 2 s followed on all client machines. Nothing moves a replica off a slow server.
7. A rack's survivors run two shards each on machines without spare time. In the worst run, the cluster was already 8 s behind before the fault.
8. Wrong guess: that fewer and larger client machines would be quieter. Their steal time is the same.

**An overload loses no acknowledged write.** 1,008 servers ran on 63 of those machines, whose median was 5% idle, with 100,000 clients, 200,000 operations/s, a burst and a kill. There were 13 failovers and no wrong result, and 22 operations had no result.
The three differences from `final.tsv` belong to those. `scripts/series/write_audit.py` derived 270,381 paths from the acknowledged writes, and the final tree agreed with all.
That is a far milder overload than the fourth series' 761,149 operations without a result, which was not repeated.
