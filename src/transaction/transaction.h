// The state of one operation that travels between shards and survives their failover.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "channel/key_router.h"
#include "model/format1.h"

namespace canopy {

// Also the priority for wait-die: the lower id is older. Kept across restarts.
struct TransactionId {
  Nanoseconds start_time_ns = 0;  // Hybrid time.
  uint32_t issuer_id = 0;         // ShardClocks::get_issuer_id.
  Epoch epoch = 0;

  ShardId get_shard() const { return ShardClocks::get_issuer_shard(issuer_id); }
  auto operator<=>(const TransactionId&) const = default;
};
CANOPY_FIELDS(TransactionId, start_time_ns, issuer_id, epoch)

// Throughout this layer, the empty value stands for an absent record.
struct HeldLock {
  std::string key;
  std::string value;
  bool has_sharers = false;  // Grants of the record have yet to be revoked.
};
CANOPY_EXTENSIBLE_FIELDS(HeldLock, key, value, has_sharers)

struct Transaction {
  static constexpr KeyedType kType = KeyedType::kTransaction;

  TransactionId id;
  ClientRequest client_request;
  ClientRoute route;
  uint32_t forward_count = 0;
  bool needs_range_hints = false;
  bool is_registered = false;  // The routing key has a pending retry record.
  bool is_distributed = false;
  uint32_t failed_read_count = 0;  // Optimistic reads that failed validation.
  uint32_t revocation_timeout_count = 0;
  std::vector<HeldLock> locks;
  std::vector<std::string> keys_to_lock;  // Records for which a grant or a probe does not suffice.

  bool is_mutation() const { return canopy::is_mutation(client_request.request.operation); }
  // Whether other records depend on this transaction, so that it must not be lost.
  bool is_durable() const { return is_registered || !locks.empty(); }
  const HeldLock* find_lock(std::string_view key) const {
    const auto lock = std::find_if(locks.begin(), locks.end(),
                                   [&](const HeldLock& held) { return held.key == key; });
    return lock == locks.end() ? nullptr : &*lock;
  }
  bool has_lock_in(std::string_view placement) const {
    return std::any_of(locks.begin(), locks.end(),
                       [&](const HeldLock& held) { return get_placement(held.key) == placement; });
  }
  bool must_lock(std::string_view key) const {
    return std::find(keys_to_lock.begin(), keys_to_lock.end(), key) != keys_to_lock.end();
  }
};
CANOPY_EXTENSIBLE_FIELDS(Transaction, id, client_request, route, forward_count, needs_range_hints,
                         is_registered, is_distributed, failed_read_count, revocation_timeout_count,
                         locks, keys_to_lock)

// For Decoder::read_into. Format 1 starts with a wall time in nanoseconds instead of a size.
inline bool read_earlier_format(Decoder& decoder, Transaction& transaction) {
  if (Decoder(decoder).read_varint() <= UINT32_MAX) return false;
  format1::read_transaction(decoder, transaction);
  return true;
}

// Names a grant request or a probe. Ordered by time of issue on its shard, across failovers.
struct Ticket {
  Epoch epoch = 0;
  uint64_t number = 0;

  auto operator<=>(const Ticket&) const = default;
};
CANOPY_FIELDS(Ticket, epoch, number)

}  // namespace canopy
