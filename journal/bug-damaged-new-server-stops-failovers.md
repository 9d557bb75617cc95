# A joining server with a damaged directory stopped all failovers

Found by a model that tested the fixes of restore, salvage and the controllers.

**Symptom.** All controllers reported a lost map although etcd was intact, and changed the map no more.

**Cause.** Damage marks a directory as used, and the controllers took a used directory of any server outside the map for proof of a later map.

**Fix.** The mark counts only while etcd has no map, which is when an empty cluster could start. Replicas and map versions still reveal an outdated map.

**Tests.** `DrainedServerTest.NewServerWithDamagedDirectoryJoins`.
