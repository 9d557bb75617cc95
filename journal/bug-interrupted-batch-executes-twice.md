# Python executed an interrupted batch twice

Found by a model that tested the fixes of the core and the clients.

**Symptom.** After a signal handler raised `TimeoutError`, reusing the batch repeated an `unlink`, which removed a newer file.

**Cause.** The [fix for refused batches](bug-refused-batch-is-discarded.md) put the calls back after any `OSError`.

**Fix.** They go back only where the C function has returned NULL.

**Test.** `test_interrupted_batch_is_not_executed_again`.
