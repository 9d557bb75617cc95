# Requests timed out in the client's own queue

Found by two models that tested the core and the clients.

**Symptom.** In a batch of 1.5 million calls with a timeout of 3 s, over a million ended with `ETIMEDOUT` on a healthy cluster, and some of those took
effect.

**Cause.** The timeout of a request that waited for a lane ran from its submission, and it was still sent after that had passed.

**Fix.** It runs from the connection's last result before the request gets a lane, and an expired request is not sent. Starting it with the lane would
multiply the timeout in an outage.

**Test.** `QueuedRequestTest.TimeoutRunsOnlyWhileNoRequestSucceeds`.
