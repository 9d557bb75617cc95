# Queues instead of callbacks inside a shard

## Problem

A review of 0.1 could follow only the successful path of a cross-shard rename. A send to an owned key called the dispatcher synchronously,
while the sender iterated over its locks. Waiters were closures over an id that was assigned later. One struct with 19 reachable members was passed to 16 files.
The closures also hid a leak: each retransmitted grant request or probe that met a lock added one, and nothing could compare or expire them.

## Options

| Option | Result |
| --- | --- |
| Assert that the callback is never nested | Keeps the hidden control flow, and does nothing for the leak. |
| Send local messages through the redo channel | Uniform, but a local unlock would then wait for a commit. |
| **A local queue that the same turn empties; waiters and blocked queries as plain data** | Kept. The order of the three queues is in `src/shard/task_dispatcher.h`. |

`ShardTransport` stays as the channel layer's one object. Its members are always used together, and none belongs to a higher layer.

## What went wrong

A gather that no task holds is now dropped instead of retransmitted. The first version lost a wakeup in 2 of 600 seeds: wait-die makes a task
forget its gather, but the task still waits in that gather's list. Dropping a gather now wakes its list.

## Stale reads

The general random simulations passed 500 seeds with reads that skip the confirmation of the epoch altogether. Their workers block on their first write to
an isolated primary, so they hardly read from it. `stale_read_test.cc` reads open loop, and catches that mutation in 49 of 60 seeds.

## Identifiers

`ShardId` and `ServerId` remain aliases of one integer type, although the review suggested distinct types. Server N is the preferred primary of shard N, and both index vectors
throughout the code and the tests. The change was not tried.
