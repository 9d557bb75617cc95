# A rolling restart undid a drain

Found by a model that tested the operator's tools.

**Symptom.** `server drain 4` finished while `server restart` was at an earlier server. The restart later made server 4 a member of three shards again,
after the operator had been told that its disk could go.

**Cause.** The command selected its servers once, and the mode `restarting` replaced `drained`. Its failure path set `active` unconditionally.

**Fix.** A controller leaves a drained server as it is for both requests. The command stops waiting for a server once that is drained, prints that it
is skipped, and continues with the next.

**Tests.** `DelayedCommandTest.Restart*`, `DelayedCommandTest.FailedRestartKeepsDrain`.
