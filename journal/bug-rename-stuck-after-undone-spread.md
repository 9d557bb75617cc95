# Renames stayed locked after a failover undid a split

Found by a model that checked histories under faults.

**Symptom.** A primary was cut off from its backups for 1.5 s during a burst. 12 to 27 renames into the directory then never finished, and their locks
blocked every listing of the source.

**Cause.** The primary announces the rows of a split before they commit. Transactions went to the announced importers, which parked them for handoffs
that the failover undid. Three code paths change a shard's range map, and only two released parked messages: an import and gossip. If the urgent hints
of the new primary's own split came first, the later gossip was no news.

**Fix.** `RangeOwnership::assign_row`, through which every change passes, notifies the router. The other two calls are gone. Expiring parked messages
would lose unlocks. In `spec/announcement.pml`, `NO_RELEASE_BY_HINT` shows the bug.

**Test.** `UndoneSplitTest.RenamesThatWaitForItsHandoffsFinish`.
