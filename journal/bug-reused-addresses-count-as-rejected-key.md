# Reused addresses of drained servers counted as a rejected key

Found by a model that tested the operator's tools. Release 0.2 has it too.

**Symptom.** Three drained servers' machines had joined again under new ids. No command with the original `client.toml` could connect to the healthy cluster.
During a full start, running libraries failed calls at once with ETIMEDOUT, and a mount with EIO.

**Cause.** A client gives up after three nodes have rejected it with no message in between, and a wrong destination or another cluster's certificate is a rejection.
A new client tries three servers before a controller, and a running one also tries the drained servers of its map.

**Fix.** A rejection does not count if the map shows that server as drained. A client without a map gives up only once a controller has rejected it too, or its connections to all controllers have failed.

**Cost.** If the controllers' addresses are silent, a wrong key is reported after their connection attempts have timed out.

**Tests.** `ClientRuntimeTest`.
