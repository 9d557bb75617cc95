# `~ClusterConnection` abandoned `list_directory`

Found by a model that tested the fixes of the core and the clients.

**Symptom.** The listing never returned.

**Cause.** The [first fix](bug-destructor-abandons-blocking-call.md) counted one batch, and a listing has several.

**Fix.** Each blocking call holds a shared lock throughout, for which the destructor waits. That replaces the count.

**Test.** `ClientLibraryTest.DestructorWaitsForAllRequestsOfAListing`.
