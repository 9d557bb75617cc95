# `trash purge --older-than` trusted the local clock

Found by a model that tested the operator's tools.

**Symptom.** On a host whose clock was four days ahead, `--older-than 3d` purged a removal of a second ago.

**Cause and fix.** Ages were the local time minus a server's. All `trash` commands now take the time from a reply, which costs one request.

**Test.** `TrashCommandsTest.AgesFollowTheClusterClock`.
