# A pin misses later directories

Found by a model that tested the namespace.

**Symptom.** The balancer spread a directory that was made in a pinned tree, if its name was that of a directory which had been renamed out before the pin, or
if the pinned directory was at depth 33 or deeper.

**Cause.** A pin is a list of key ranges. It omits the placement of a directory that was renamed out, and `mkdir` reused that placement after the directory's removal.
At the size limit of placements, a child's placement lies outside its parent's range.

**Fix.** `mkdir` takes a unique placement, which is inside the parent's range, if a pin omits the predictable one.

No placement fits inside the range of so deep a directory. A pin therefore also covers an **overflow prefix** for each such directory, which derives from its placement.
`mkdir` places a child there if that prefix is pinned, and `--to` moves it too.

**Cost.** One more range per such directory. A pin of 0.2 must be repeated to get it. The `fsck` of 0.2 reports these placements as wrong.

**Tests.** `SubtreeCommandTest.PinCoversALaterDirectoryWithAReusedName`; `PinAtDepth33CoversALaterDirectory`.
