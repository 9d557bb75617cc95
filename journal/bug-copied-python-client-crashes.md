# A pickled or copied Python client crashed its process

Found by a model that tested the clients.

**Symptom.** A client that `multiprocessing` passed to a worker caused SIGSEGV there. A `deepcopy` used freed memory once the original was closed.

**Cause.** The connection stores its C pointer as an `int`, which both copy.

**Fix.** Pickling raises `TypeError` with advice. A copy shares the connection, which closes with its last client.

**Tests.** `test_client_cannot_be_pickled`, `test_copy_of_client_outlives_the_original`.
