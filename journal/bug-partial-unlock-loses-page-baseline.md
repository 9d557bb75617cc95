# After a partial unlock, a dirty page undid another mount's locked write

Found by a model that tested [another fix](bug-dirty-page-undoes-remote-write.md).

**Symptom.** Without passthrough, a process locked a whole page and unlocked half of it, while another one loaded from a mapping. A store to the locked half undid another mount's locked write to the rest, in 51 of 100 rounds.

**Cause.** The unlock dropped the pages before its request, and the mount recorded the new boundary after the response. It kept no copy of a page that was read between the two.

**Fix.** The mount records the boundaries of an unlock or downgrade before it drops the pages. Reads now also list the locks and update the copies under one mutex, because a read with an older list could discard a new copy; that race was found by reading, and has no test.
[A redesign](mount-page-writeback.md) has since replaced this mechanism.

**Test.** `MountCachedSizeTest.DirtyPageKeepsRemoteLockedWriteAfterPartialUnlock`.
