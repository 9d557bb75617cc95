# Pacing the Appends to a backup

## Problem

On separate machines `write-rename` had writes of 999 ms. The simulated replay shows that only with the profile `tunneled-slow`, whose servers pass 46,000 packets/s. The burst's
importers were at 40,000 to 47,000. Each logged 3,500 entries/s and sent every one to both backups at once, although a backup synced 440 times a second. With the Appends that it
received as a backup, that was up to a quarter of a server's packets.

## Design

While a backup has an unacknowledged Append, the next one waits until an eighth of the measured round trip, sync included, has passed since the previous one. The limit is 4 ms. A request for a
reply, or 16 KiB of entries, ends the wait. So a lone client is never delayed, and a congested machine, whose round trips are long, sends fewer packets.

Not built: a window of a few unacknowledged Appends. Each acknowledgement would open it for several turns in a row, and the entries after those would miss the next sync.

## Figures

`write-rename` at full size (64 servers, 20,000 clients in 936 processes on 78 machines, 400,000 operations/s, one burst of 1.5 s), `tunneled-slow`, one seed. Times in ms.

| Appends per round trip | Packets per operation in the burst | Median create | Onset p99.9 | Longest write | Median write before the burst |
| --- | --- | --- | --- | --- | --- |
| Unlimited | 4.35 | 36 | 537 | 782 | 15.7 |
| **8** | 3.56 | 22 | 249 | 361 | 15.9 |
| 4, with two changes to renames | 3.41 | 21 | 159 | 303 | 16.6 |
