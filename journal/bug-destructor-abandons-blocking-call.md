# `~ClusterConnection` abandoned a blocking call

Found by a model that tested the clients.

**Symptom.** A thread in `execute_batch` never returned after another thread destroyed the connection.

**Cause.** Only requests with callbacks counted as outstanding.

**Fix.** A blocking batch counts until its last response.

**Test.** `ClientLibraryTest.DestructorWaitsForABlockingCall`.
