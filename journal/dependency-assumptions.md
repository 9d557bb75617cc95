# What the code assumes about its dependencies

## Problem

The simulator replaces etcd, TLS, sockets, files and the kernel by models, so it cannot notice a wrong assumption about them.
Each assumption below was compared with the source named in its row, or tried. The versions are those of Debian 12: etcd 3.4.23,
libfuse 3.14, OpenSSL 3.0, Asio 1.22. No etcd 3.5 or 3.6 was available; their documentation keeps the `/v3` gateway.

## Mismatches

| Assumption | Fact and source | Change |
| --- | --- | --- |
| A failed `fdatasync` or `close` of a file's contents reaches the writer. | Linux reports a write-back error once to each open file description (fsync(2)). A mount shares one among all its users of a file and its periodic publication, so one could consume the error and the writer's `fsync` succeed. | The error persists until the last close. |
| One key costs etcd no space. | etcd keeps every revision until it is compacted, by default never, and refuses all writes at its quota of 2 GiB (maintenance guide). No failover is possible then. | The operations guide requires compaction and gives the recovery. |
| etcd is either up or down. | With a 2 MB quota, reads succeeded and writes got HTTP 429. A controller logged 30 lines per second, and `canopy status` did not name the cause. | Each cause is logged once, and the waiting servers report it. |
| A revision identifies a map. | A new etcd counts from the start again, so a controller that missed the rebuild of a lost map could keep its old one. | It compares the value too. |
| The map fits in a request. | The limit is 1.5 MiB (system limits page). `failure_domain` and host names could be as long as the configuration file, 1 MiB. | Both are limited to 255 bytes. A test encodes 4,096 servers with typical names and 100,000 revoked keys. |
| Any etcd with TLS works. | The gateway cannot authenticate a user by certificate (gateway guide), so role-based access must be off. | Documented. `cluster init` already reads from each endpoint. |
| A rejected certificate is a wrong key. | It may have expired; peers then said "wrong key or another cluster". Only a handshake checks the date. | Loading an expired certificate fails and says so. Documented: connections outlive the expiry. |

Letting the controller compact was rejected: compaction applies to all keys, and would break the watches of another user of a shared
etcd. A dedicated etcd keeps 1,000 revisions and compacts every five minutes (`v3compactor/revision.go`). By calculation, 1,000 servers at
up to 130 bytes each and ten versions per second stay below 520 MB. Without compaction they reach the quota after about 16,000 versions.

## A format number for the map

Writing a header now would have kept earlier builds from reading an otherwise unchanged map, and a second key would need a transaction over
both. Instead the present value is format 1, and later formats start with a marker that no map can start with and that those builds fail to decode.
`StoredMapTest` fixes the bytes of every field of format 1.

## Assumptions that held

| Dependency | Assumption | Evidence |
| --- | --- | --- |
| etcd | A swap that timed out may still take effect; the gateway omits default values | `SimulatedEtcd` models the first, `EtcdStoreTest` tries the second |
| fsync | `fdatasync` covers the file size; a new name needs a sync of its directory | fsync(2) |
| fsync | A failed sync must not be repeated | The server exits |
| OpenSSL | One AES-GCM key may protect 2^24.5 records | The record layer updates its key after 2^23 |
| OpenSSL | Its exit handler does not break a client that is still open | We expected a crash. A request from an `atexit` handler succeeds (now a test), and 100 Python processes that exited while four threads were connecting all returned 0 |
| Asio | `post` from another thread is safe with a concurrency hint of 1 | Only the special hints disable locking (`concurrency_hint.hpp`) |
| libfuse | The result of a reply can be ignored | The header warns that an interrupted open gets no release, but Linux waits for the reply to a request that it has delivered (`request_wait_answer`) |
| libfuse | The file system handles `O_TRUNC` and clears set-user-ID bits, which are on by default | `fuse_common.h`; the handlers do both |

## Calls added with the burst and mount work

These came after the check above (3b09e54). The experiments ran on a kernel later than 6.15.

| Dependency | Assumption | Evidence |
| --- | --- | --- |
| TCP | An accepted socket inherits `TCP_RTO_MIN_US`; a kernel without an option returns `ENOPROTOOPT` | Tried: it had 52 ms, because the kernel rounds up to its timer tick, against the default of 200. An unassigned option number gave that error. No older kernel was tried. |
| TCP | `tcpi_min_rtt` is valid once a link is established | Tried: it is 2^32 - 1 only before the first sample, which the connect provides. A client reads it once, after the handshake, so pacing does not follow later changes of the route. |
| TCP | Raising `SO_RCVLOWAT` enlarges the buffer permanently, and lowering it again loses no readiness event | `tcp_set_rcvlowat` only grows the buffer, sets no user lock, and signals readiness on each call. It caps the mark at half of the maximum in `tcp_rmem`, without an error. |
| libfuse | 3.14 cannot negotiate parallel lookups or `FUSE_HANDLE_KILLPRIV` | `do_init` sets both capabilities by default, but never copies them into its reply. 3.17.1 does. |
| Linux | With `FUSE_HANDLE_KILLPRIV`, the file system clears set-ID bits on write, chown and truncate | `linux/fuse.h`. The servers do, and a write to a file that the mount knows to have them is published before it returns. |

One assumption did not last: that `fuse_session_custom_io` can patch the reply to INIT. libfuse 3.18.3 builds without custom I/O, and the mount failed with `std::bad_alloc`.
Requesting the flags in `want` works only from 3.17.1 on, and would have left two code paths, of which CI runs one. Now libfuse writes its reply to a pipe that replaces the
device for that one call, and the mount adds the flags that the kernel has offered. This also replaced the guess that protocol 7.39 implies `FUSE_DIRECT_IO_ALLOW_MMAP`.

## Left as it is

- libfuse reads supplementary groups from `/proc`. If that fails, the caller has none.
- etcd 3.4 logs one warning for each request through the gateway.
- On a file system without `O_DIRECT`, a failed sync leaves cached pages that never reached the disk. A restart
  [evicts them](bug-restart-after-failed-sync.md).

## ThreadSanitizer and the FUSE device

ThreadSanitizer orders a reply before the next request through the descriptor of `/dev/fuse`. The negotiation of features saved and restored that descriptor with `F_DUPFD_CLOEXEC`, and
more than ten mount tests then reported races. Others hung, because the reports filled the pipe of the mount's stderr.

The first guess was the lifetime of a description, so each request got a reference to it. Races between two `readdir` requests remained. With `dup3`, all 152 tests of the rerun passed.
The reference cost a mutex and a hash lookup per request, and was removed again. Only two handlers continue after their reply: a read uses a copied flag, and a write its own
reference to the `OpenFile`. A failed write uses its description before the reply, which the dispatcher sends.
