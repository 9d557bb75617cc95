# Tests that fail only sometimes

## Problem

One failure among 1,600 tests in three presets fails a CI run. `ServersRefuseChangesOnFullDisksAndResume` did that once:
`status` said `healthy` while a primary still had a backup's old capacity level. 2f7ad2b fixed the product, and the test
then passed 60 of 60 runs on a loaded machine. [Port conflicts](local-cluster.md#the-ports-of-a-stopped-cluster) were a
second cause.

## How to find the others

| method | result |
| --- | --- |
| Repeat the tests of real processes at a load average of 40 to 90 on 32 cores | No failure in three release runs, one under asan and one under tsan. |
| Pause the main threads of their processes at random: each with a probability of 3% every 200 ms, for 50 to 800 ms | 3 of 385 tests failed in one release run. |

The pauses used `PTRACE_INTERRUPT`, because `SIGCONT` would end the pauses that the tests cause themselves.

| test | assumption | change |
| --- | --- | --- |
| `AdminCommandsTest.MoveSkipsNestedPin` | Shard N stays on server N. | The fixture compares shards, and waits where it needs a server. |
| `HttpEndpointsTest.UnfinishedScrapesDoNotStallServer` | Only the scrapes can cause a failover. | One of three attempts must have none. A stall would cause one in each. |
| `Deployment.OperationsGuide` | The cluster is healthy within 120 s. | `adaptive_failover = false`, as in the C++ fixture. Its logs showed repeated false failovers, and the backoff of a slow server doubles from 30 s. That cause is inferred; a timeout now prints the status. [The default is back](bug-repeated-false-failovers.md). |

A test of real processes must tolerate a failover at any time.

## Events of a destroyed fault injector

Both instances of `RandomImportTest`, whose seeds start at 1 and 9, failed under AddressSanitizer at 16105ea. The test destroyed its `FaultInjector` while repair events were still scheduled, and they read
its stack memory. The injector now drops its events when it is destroyed (372342c). The seeds and assertions are unchanged, and pass in all three presets.

## A tear-down without end

Two tests that stop a mount timed out together. In a repetition, eight stopped mounts in five mount namespaces exited with code 0 at the same moment, after six or seven clean rounds, and the running mounts stayed.
That suggests a signal from outside the tests; its sender was not identified. `MountTest::TearDown` then repeated the failed unmount forever. It now reports the failure once.

## A write-back within the lease

`MountPartitionTest.MappingShowsRemoteStoreAfterItsDirtyPage` failed once in CI: a store on the isolated mount was kept, and its `msync` succeeded. The first guess was another test's global `sync`.
But that test and `LostStoreFailsOneSyncOfEachOpenDescription` failed in 5 of 240 runs without one.

The partition drops only what the mount sends, so the recall arrives, and the mount writes the page back while its lease lasts. That is a right answer. Usually the write-back waited for a settlement first, because the
file's last one had been a prediction (`is_object_mtime_unknown`). The creator's asynchronous release replaces the prediction if another writer has registered by then. Both tests now store after the lease has ended.

## Forced write-backs and evictions

A loop remounted each mount of the running tests, which writes its dirty pages back and evicts its unused dentries. Three tests of known bugs then passed unexpectedly, since each bug needs a cached inode.
Two now hold an `O_PATH` descriptor. The third, and a similar one, repeat their set-up. `ReturnsMemoryOfForgottenInodes` and `ReplyThatStallsThroughUnsealIsNotCached` measure caching itself, and fail under continuous eviction.

Repetition at a load average of 130 also found [a bug of the mount](bug-stat-undoes-lowered-size.md).
