# An abandoned attempt took effect after later commands

Found by a model that tested the operator's tools. A model that read the code found the same mistake in the calls to shards.

**Symptom.** A paused controller resumed after `fsck --repair` had finished through another one, executed the abandoned attempt, and froze all shards.
Likewise, a late attempt could reverse a drain, an undrain, an unpin or the abort of a restore, accept a later loss, or cancel a later move.

**Cause.** These requests are idempotent, but they do not commute with later ones, and nothing ordered them.

**Fix.** Each attempt at a controller carries its sender's map version, and is refused if an entry that it would change has changed since. The
refusal brings the current map along, so a client with an outdated source makes progress. A shard has no such version, so it logs the ids of its last
4,096 calls of this kind, and does not execute one again.

**Limit.** The last attempt of a killed command can still take effect, as any request with an unknown outcome can. At a controller, that ends with the
next change of its entries.

**Cost.** A command whose map is old makes a second attempt. These commands need controllers of this release.

**Tests.** `DelayedCommandTest`, `DelayedAdminCallTest`.
