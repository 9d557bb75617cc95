# A pin misses later directories (open)

Found by a model that tested the namespace.

**Symptom.** The balancer spread a directory that was made in a pinned tree, if its name was that of a directory which had been renamed out before the pin, or
if the pinned directory was at depth 33 or deeper.

**Cause.** A pin is a list of key ranges. It omits the placement of a directory that was renamed out, and `mkdir` reused that placement after the directory's removal.
At the size limit of placements, a child's placement lies outside its parent's range.

**Fix.** `mkdir` takes a unique placement, which is inside the parent's range, if a pin omits the predictable one.

The second trigger is open. No placement fits inside the range of so deep a directory. Pinning the range of the ancestor that receives its children would pin
unrelated trees, and `--to` would still not apply to the children. A pin that is inherited through inodes needs a field that 0.2 refuses.

**Tests.** `SubtreeCommandTest.PinCoversALaterDirectoryWithAReusedName`; `PinAtDepth33CoversALaterDirectory`, which is expected to fail.
