# A snapshot that would fit the disk is not spilled (open)

Found by a model that tested the fixes of capacity.

**Symptom.** A backup whose 400 MiB of state did not fit its memory twice had 732 MiB of free disk space. It abandoned about 50 transfers in 30 s, and its log named only the memory.

**Cause.** A spill requires 125% of the state plus 256 MiB. Without that margin it caught up, but with 60 MiB less it filled its disk. Release 0.2 never catches up at this size.

**Not tried.** The log should name the missing disk space. There is no test yet.
