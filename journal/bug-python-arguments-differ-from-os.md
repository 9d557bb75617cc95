# Five Python calls differed from those of `os`

Found by a model that tested the clients.

**Symptom.** `setxattr` refused a `bytearray` and accepted unknown flags, `mknod` accepted a 40-bit device, `truncate(-1)` raised `OverflowError`, and
`create(exist_ok=True)` of a socket succeeded.

**Cause.** The checks were missing.

**Fix.** The first four are checked in the package. The servers refuse the last with `ENXIO`.

**Test.** `test_arguments_are_checked_as_in_os` and `test_create_of_an_existing_socket_fails`.
