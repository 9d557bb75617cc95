# A pause of the mount splits a large append

Found by a model that tested the mount. A mount was stopped for 11 s during appends of 16 MiB. Another mount's byte landed inside a record, as in 0.2.

**Cause.** Inferred: the 10 s of `AppendLock::expire_retention` include the pause, so the lock ends before the queued next part takes it over.

**Open.** No fix was tried. See bug-outage-splits-append-of-locked-file.md.

**Test.** None.
