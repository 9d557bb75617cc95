# A burst's first handoff on separate machines

## Problem

At full load on 64 machines, a burst's writes took over 300 ms ([scaling.md](scaling.md)). The explanation was that the log entry with the handoff
queues behind client packets. A trace of the exporter per 10 ms, beside a probe of its network delay, showed that this is only a part.

The setup for this page: 32 servers with 3 vCPUs, and 9,280 clients in 928 processes on 32 machines with 2. The background is 70,000 operations/s, and
each run has six bursts of 50,000 creates/s for 0.6 s. The first owner thus gets the packets of the full test, but every machine has less other load.

| Time after the onset | Step |
| --- | --- |
| 35 to 45 ms | The exporter sends its offers. It receives about 50,000 requests/s and is short of CPU. |
| 50 to 80 ms | The answers are in, and it logs about 2,000 records as handoffs. |
| 25 to 50 ms later, once 89 ms | That entry commits. |
| 10 to 60 ms later | The importers have asked the exporter for grants of the ancestors, and a second commit releases them. |
| 10 ms later | The importers reply. |

Wrong guess: a long queue in the tunnel. The probe's delay was mostly 5 to 10 ms each way, and rarely above 25. The stall is this chain of steps, each
two or three times as long on a slow machine. In one burst of 337 ms, several importers also heard nothing for 200 ms while the exporter's kernel retransmitted.

## Options

Two sets of machines, with three alternating runs of each design. Values are over the bursts' writes; every result was right. The first set lacks the
records of one client machine.

| Set | Design | Longest call time, ms | Longest open loop, ms | Writes over 100 ms, thousands |
| --- | --- | --- | --- | --- |
| 1 | Before | 213, 248, 307 | 291, 307, 399 | 14, 28, 46 |
| 1 | Window | 271, 240, 277 | 369, 360, 406 | 25, 29, 55 |
| 1 | Window, pause | 337, 251, 217 | 447, 439, 316 | 38, 37, 18 |
| 1 | Window, pause, pacing | 179, 195, 232 | 221, 345, 357 | 9, 15, 23 |
| 2 | Before | 246, 200, 255 | 379, 271, 383 | 39, 16, 20 |
| 2 | Window, timeout, prefetch | 170, 209, 265 | 262, 283, 363 | 10, 8, 37 |
| 2 | **Window, timeout, prefetch, pacing** (kept) | 180, 241, 161 | 249, 287, 237 | 10, 29, 5 |
| 2 | The same with the pause | 244, 153, 275 | 352, 193, 295 | 29, 3, 17 |

The ranges overlap, because the machine that owns a burst matters more than any design, and the kept row is the best of four. Over a design's 18 bursts, the median of
the longest open-loop write went from 217 to 183 ms in the second set; that of the call time stayed near 145 ms. This is a modest gain, and no proof of the bound.

- **Window.** A link between servers that has carried little has a receive window of 64 KiB. On idle machines 500 KB then took 13 to 56 ms, most of it
  limited by the window, against 11 to 17 ms with a larger buffer (14 transfers each). Reno and a smaller segment size gained less or nothing. Wrong guess: that this delays
  the commit. Replication links had already grown to 1 MiB, and the change alone shows no gain above. It is kept for the links to importers.
- **Timeout.** The kernel's minimum retransmission timeout is 50 ms instead of 200. It costs 2,100 to 4,100 retransmissions per 7.7 million packets, against 800 to 1,000.
  Not measured by itself; no call reached 300 ms in the 54 bursts with it, and three did in the 90 without.
- **Prefetch.** With its offers, the exporter names the ancestors that it owns, and the importers request their grants at once. That removes the second commit.
  The simulator, whose commits stay fast under load, shows no gain: onset p99.9 125 to 152 ms, against 90 to 145 ms without. Not measured by itself on real machines.
- **Pause** (removed). The exporter read no client from its offers until the handoff had committed. The backlog then arrived all at once.
- **Pacing** is in [client-pacing.md](client-pacing.md).

## Cost on one machine

None that three alternating runs can show. `creates@600000` had an onset p99.9 of 66, 98 and 65 ms with all changes, against 87, 66 and 86 ms. An earlier comparison, whose
new build also had other changes, gave 60, 112 and 84 against 57, 78 and 79 ms, and 460, 345 and 507 against 394, 346 and 392 thousand pipelined creates/s.

## Not run

The final design was to run on 64 servers at full load, with power losses. Two attempts to start the 143 or more machines failed for lack of capacity.
