# A pin of a tree with many renamed directories stalled the shards

Found by a model that tested the cluster's limits.

**Symptom.** A pin had 200,000 ranges. A burst between them got no reply for 20 s at a time, shards failed over, and idle servers stayed at 100% CPU.

**Cause.** The burst started one export per gap between the pins, and each start visits all running exports. Each evaluation of a policy also decoded and sorted all pins and holds.

**Fix.** `RangeHolds` keeps the pins and the holds in ordered sets, and a policy asks for a bounded number of movable parts of one range. At most 512 of the balancer's exports run at once.
The size policy jumps through a divided row by record counts, and the heat policy by its samples.

Pins can overlap, so a removal invalidates their union. Above 1,024 pins it is rebuilt a second after the last removal, and until then only delays moves. That rebuild, and a new primary's first one, read all pins in one turn.

**Cost.** A burst in such a tree moves only the first gaps of each piece, so relief takes several decisions.

**Tests.** `ManyPinsTest`, `RangeSetTest`.
