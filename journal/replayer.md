# A replayer that is not the bottleneck

All figures here are from a 32-core machine that was running other work (load average 25 to 50), so
they are rough, and the tails mostly show preemption.

## Problem

Open-loop latency counts every delay inside the replayer as the cluster's. It has to drive 20,000
clients, each with its own location cache, at over 1,000,000 operations/s on cores that it shares with
the servers.

## Design

The parent maps and parses the trace once (9.5 million operations, 814 MB: 3.0 s), then forks
single-threaded workers. A worker keeps one slot per operation and refers to the parent's parsed trace
instead of copying it. It touches each path before time 0, because a forked process does not inherit
the page table entries of a mapped file. It sleeps in `epoll_pwait2` until the next scheduled time.
Histograms and the history are built only after every worker has finished.

The workers' summaries merge by addition, and so do those of several machines. The relief time needs
only two counts per window (below 10 ms, and not), so it stays exact.

## Measurements

That trace (1,000,000 operations/s plus two bursts), on 10 workers, against four TLS servers that
answer every request at once and send no hints. The runs alternated.

| allocator | achieved rate | CPU per operation | median lateness | p99.9 lateness | median latency |
| --- | --- | --- | --- | --- | --- |
| default | 1,050,000/s | 7.1 µs | 57 µs | 13 ms | 0.8 ms |
| default | 1,050,000/s | 6.8 µs | 52 µs | 11 ms | 1.9 ms |
| huge pages (`MALLOC_CONF=thp:always`) | 889,000/s | 4.8 µs | 5 µs | 31 ms | 10 ms |
| huge pages | 1,026,000/s | 4.6 µs | 0 µs | 47 ms | 53 ms |

Both runs with huge pages fell behind the schedule, so they stay off. The cause was not investigated.

## Wrong guesses

- **One worker per 60,000 operations/s.** Against 8 real servers with the balancer on, a worker needed
  18 to 22 µs per operation. In a profile, half of the timed phase was `LocationCache::apply_range_hints`:
  0.34 to 0.40 forwards per operation each brought up to 25 rows for one of 20,000 maps. The default is
  now one worker per 30,000.
- **Lateness shows a saturated replayer.** In those runs the median lateness was 1 µs: a client's next
  operation starts as soon as its previous reply is read, and the time that the reply spends in the
  socket is invisible. The report now also gives the peak busy share of any worker.
