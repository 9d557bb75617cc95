# A renewal could release the token that it had just acquired

Found by a model that tested the mount. No release had it.

## Symptom

After a mount with 512 mapped files had paused for 6 s, 9 of them missed another mount's write, and lost a store despite `msync`.

## Cause

A [token](mount-page-writeback.md) has 9 bits of one counter per mount. A read during a renewal could get the value of the file's previous token. Both were then one lock, which the end of the renewal released.

## Fix

`PageTokens::acquire_token` skips the value of the previous token.

## Tests

`PageTokensTest.ReadDuringRenewalKeepsTokenAfterSequenceNumberWraps`.

**Since 0.4.** `ReadDuringRenewalKeepsTokenAfterSequenceNumberWraps` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
