# A create of an existing socket succeeded

Found by a model that tested the clients. The library's non-exclusive create returned the socket, where `open(O_CREAT)` fails with ENXIO.

**Cause.** The servers checked only the write permission of an existing inode.

**Fix.** They then return ENXIO for a socket. The history checker has the same rule, and its comparison with the kernel no longer omits this case.

**Test.** `test_create_of_an_existing_socket_fails`.
