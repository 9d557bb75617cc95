# During an upgrade, the handle from a confined link can be stale

Suspected by a model that checked [the fix for confined handles](bug-confined-handle-stale-after-unlink.md), and reproduced on a mixed cluster with the real release 0.2.

**Symptom.** A confined key linked `f` to `g` on an upgraded primary. After a failover to a server of 0.2, it removed `g`. The handle from `link` then yielded ESTALE, until the upgraded server was the primary again.
With 0.2 alone it worked. No call hung: 0.2 reads a prefix of the records that this release reads, and then decides.

**Cause.** The handle and the first hint both name `g`. Release 0.2 does not erase the hint of a removed name, and reads no second one.

**No fix without a worse bug.** Release 0.2 tries exactly two names, so one of them would have to be `f`. If that is the first hint, the earlier handles, which name `f`, fail on 0.2 once `f` is removed instead.
If it is the handle, `ConfinedHandleTest.HandleOfLinkNamesTheNewEntry` describes the failure, which outlasts the upgrade. A handle with both names does not decode on 0.2.

**Test.** None, because it needs that release.

**Fixed in 0.4,** which [refuses servers of 0.2](no-mixed-versions.md): `NetworkRejectionTest.NamesBothReleasesToAnEarlierClientOrPeer`.

**Gone** with the hints ([link records](link-records.md)) and with mixed releases.
