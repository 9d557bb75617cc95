// Timeouts and limits of the transaction layer.
#pragma once

#include "base/ids.h"

namespace canopy {

struct TransactionSettings {
  uint32_t grant_cache_capacity = 200'000;
  uint32_t optimistic_read_count = 3;  // Failed validations before a read takes locks.
  Nanoseconds revocation_timeout_ns = 100 * kMillisecond;
  Nanoseconds retry_retention_ns = 660 * kSecond;
  // Replies to distributed mutations that follow each other faster go through their entry servers,
  // in the packets that carry their completions. This relieves the owner of a hot inode.
  Nanoseconds direct_reply_interval_ns = 500 * kMicrosecond;
  // Beyond these, requests are refused with ReplyStatus::kOverLimit.
  uint64_t max_client_waiting_bytes = 64 << 20;          // Of one client's waiting requests.
  uint64_t max_client_request_stream_count = 256 << 10;  // New ones per `retry_retention_ns`.
  uint64_t max_outbox_bytes = 32 << 20;  // For one shard, which the mutation has to visit.
};

}  // namespace canopy
