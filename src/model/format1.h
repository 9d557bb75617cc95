// The structs of disk format 1 and cluster map format 1 whose encoding has since changed, and their
// conversion to the current ones. Never change a struct here. See docs/disk-format.md.
#pragma once

#include "model/admin_messages.h"
#include "model/client_messages.h"
#include "model/cluster_map.h"
#include "model/file_state.h"

namespace canopy::format1 {

// Each function consumes one value in format 1, and throws DecodeError.
FileState read_file_state(Decoder& decoder);
ClientRequest read_client_request(Decoder& decoder);
// Leaves the result of a MountCall in `value` as it is: only a retransmission could receive it, and
// no client that ran with format 1 can connect.
Response read_response(Decoder& decoder);
ClusterMap read_cluster_map(Decoder& decoder);
// Returns the bytes of a Handoff, which are the leading fields of the current one.
std::string_view read_handoff_fields(Decoder& decoder);

struct HeldLock {
  std::string key;
  std::string value;
  bool has_sharers = false;
};
CANOPY_FIELDS(HeldLock, key, value, has_sharers)

// A Transaction is a TransactionId, a ClientRequest and this.
struct TransactionProgress {
  ClientRoute route;
  uint32_t forward_count = 0;
  bool needs_range_hints = false;
  bool is_registered = false;
  bool has_visited_other_shard = false;
  uint32_t failed_read_count = 0;
  uint32_t revocation_timeout_count = 0;
  std::vector<HeldLock> locks;
  std::vector<std::string> keys_to_lock;
};
CANOPY_FIELDS(TransactionProgress, route, forward_count, needs_range_hints, is_registered,
              has_visited_other_shard, failed_read_count, revocation_timeout_count, locks,
              keys_to_lock)

// A template, because Transaction belongs to a higher layer.
template <typename Transaction>
void read_transaction(Decoder& decoder, Transaction& transaction) {
  transaction = {.id = decoder.read<decltype(transaction.id)>(),
                 .client_request = read_client_request(decoder)};
  auto progress = decoder.read<TransactionProgress>();
  transaction.route = progress.route;
  transaction.forward_count = progress.forward_count;
  transaction.needs_range_hints = progress.needs_range_hints;
  transaction.is_registered = progress.is_registered;
  transaction.is_distributed = progress.has_visited_other_shard;
  transaction.failed_read_count = progress.failed_read_count;
  transaction.revocation_timeout_count = progress.revocation_timeout_count;
  for (const HeldLock& lock : progress.locks) {
    transaction.locks.push_back(
        {.key = lock.key, .value = lock.value, .has_sharers = lock.has_sharers});
  }
  transaction.keys_to_lock = std::move(progress.keys_to_lock);
}

}  // namespace canopy::format1
