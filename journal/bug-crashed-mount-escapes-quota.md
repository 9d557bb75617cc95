# The new files of a crashed mount were never settled

Recorded in [the design](mount-contents.md), and reproduced by a model that tested quotas.

**Symptom.** Until a `stat` on a mount, quotas and the library saw size 0, and `seal` refused the tree.

**Cause.** The scan for the writers of ended sessions visits only separate inodes, and a file that was open for a few seconds is still in its entry.

**Fix.** Each partition of the session table counts its expiries. When that count changes, the scanning mount also pages through all entries with `SeparateWrittenFiles`,
which makes the inodes with writers separate. The usual scan then settles them. An index of such entries would have cost every create.

**Cost.** One background pass over all entries, 1,024 at a time, after an expiry; a mount that takes over the scan repeats it once. Two new fields and one call.
A file that is renamed behind the cursor during that pass, or whose session expired under 0.2, waits for the next pass or `stat`.

**Test.** `MountExpiryTest.NewFileOfCrashedMountIsSettledWithoutAStat`.
