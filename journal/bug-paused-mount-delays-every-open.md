# A paused mount with a mapping delayed the first write after every open

Found by a model that tested the mount. No release had it.

## Symptom

While a mount with a mapping was paused, each sequence of `open`, `write` and `close` of that file on another mount took 10 s, and not only the first.

## Cause

The set of [tokens](mount-page-writeback.md) whose recall had timed out belonged to the open file, and ended with its last close.

## Fix

`PageTokens` keeps that set for the whole mount. Its poll removes each token that has been released, because the values repeat. Three appends now took 10.7, 0.0 and 0.0 s.

## Tests

`PageTokensTest.TokenIsUnresponsiveUntilItsRelease` covers the set. `MountTimeoutTest.WriteAfterReopenDoesNotRecallUnresponsiveToken` fails if it belongs to the open file.

**Since 0.4.** `TokenIsUnresponsiveUntilItsRelease` and `WriteAfterReopenDoesNotRecallUnresponsiveToken` were removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
