# Formats that can change

## Problem

A struct was its fields in order. A new field broke the protocol, and each of five protocol versions had needed a stop of all servers and
a remount of all hosts. Outboxes and parked transactions hold whole requests, so it broke the disk format too. A shard also acknowledged
a channel batch before it decoded it: a test with a truncated handoff got the acknowledgement, which lets the sender erase the only copy.

## Messages

| Option | Result |
| --- | --- |
| Protocol Buffers or FlatBuffers | Slower or larger; see [the comparison](codec.md). |
| A size before each struct, and fields only appended | Chosen. A create request grows from 127 to 131 bytes, its reply from 135 to 138. |
| Omitting trailing default fields | Not built. A request ends with its credentials, so it would save nothing there. |

Skipping every unknown field would lose data silently wherever an old server passes a value on or rewrites it.

| Option | Result |
| --- | --- |
| Keep unknown fields, as Protocol Buffers does | The old server would still execute the request without them, and the public `Request` would need a member for them. |
| A "must understand" mark per field | The safe behaviour would be the one that is easy to forget. |
| The decoder reports skipped bytes that are not zero, and each reader decides | Chosen. Requests, channel messages, inodes and the stored map are refused; the rest is ignored. |
| An active version in the cluster map | Not built, because nothing would use it yet. The price is that a new field in a channel message takes two releases. |

An entry server decodes and re-encodes a request to forward it. It would have dropped a new field but kept a new flag, and a new owner would
have run the request with the field's default. It now sets a flag that no release accepts.

## Stored data

| Option | Result |
| --- | --- |
| Separate stored copies of `Request` and `Response` | A forgotten copy of a field would lose it in a failover. Golden bytes protect the shared structs instead. |
| Rewrite format 1 at start-up | The tables are replicated, so this needs log entries as large as all outboxes. |
| Each value shows its format, and is converted when read | Chosen. Only `identity` is rewritten. |

A whole table value needs no size, because it ends where the value does. That left the bytes of `Export`, `Pin`, `RetryRecord`, `Unlock`
and the counters as they were, and only five kinds of value need a format 1 reader.

## What failed

- Empty structs gained a size byte, and the handler of `ImportRefusal` had never read its message. Five simulation tests failed.
- The second build of `make test-upgrade` did not compile: three structured bindings fixed the field count of extensible structs.
- That build takes over 11 minutes of CPU time even without optimization, so it is in CI but not in `make test`.
- To catch 0.1 with a move in flight, stopping the importer is not enough, because the command first asks every shard for its status.
  The script pauses a third server until the importer has answered.
