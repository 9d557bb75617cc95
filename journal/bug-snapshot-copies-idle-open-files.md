# After a snapshot, appends copy files if their mount has thousands open (open)

Found by a model that ran a site's workloads.

**Symptom.** One mount had 16,000 idle files open for appending. `snapshot create` took 1.2 s, and the next appends copied up to a third of the files.

**Cause.** In its pause, a mount settles each file that it has open for writing, 32 at a time, even if nothing was written since the last settlement. It gives up after 1 s, and the remaining files count as those of a crashed writer.

**Proposed fix.** Mark idle files as settled before the pause, or send the settlements without waiting for each other.

**Test.** `MountStallTest.AppendsAfterASnapshotCopyNoneOfManyIdleFiles`, which is expected to fail. With a round trip of 200 ms, 64 of 256 files are copied, and none without that delay.
