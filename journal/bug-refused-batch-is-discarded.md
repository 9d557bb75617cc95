# Python discarded a batch that was refused as a whole

Found by a model that tested the clients.

**Symptom.** A forked child got `ENOTCONN`, passed the batch to its own client, and nothing was executed or reported.

**Cause.** The batch was emptied before the call.

**Fix.** The calls return to the batch after an error that executes nothing.

**Test.** `test_batch_that_an_inherited_client_refuses_can_be_repeated`.
