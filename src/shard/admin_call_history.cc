#include "shard/admin_call_history.h"

namespace canopy {
namespace {

constexpr std::string_view kKeyPrefix = "call:";

std::string make_call_key(uint64_t sequence) {
  std::string key(kKeyPrefix);
  append_big_endian64(key, sequence);
  return key;
}

}  // namespace

bool can_undo_later_command(const AdminRequest& request) {
  if (const auto* swap = std::get_if<SwapRestoreState>(&request))
    return swap->expected != swap->desired;
  return std::holds_alternative<SetPin>(request) || std::holds_alternative<CancelMoves>(request) ||
         std::holds_alternative<SetBalancerPaused>(request);
}

AdminCallHistory::AdminCallHistory(LoggedStore& store) : store_(store) {
  const KeyRange keys = get_prefix_range(kKeyPrefix);
  store.get_state().scan_range(Table::kAdministration, keys.begin, keys.end,
                               [&](std::string_view key, std::string_view value) {
                                 next_sequence_ = load_big_endian64(&key[kKeyPrefix.size()]) + 1;
                                 calls_.emplace(value);
                                 return true;
                               });
}

bool AdminCallHistory::add_call(NodeId client, uint64_t call_id) {
  const std::string call = encode(client.index, call_id);
  if (!calls_.insert(call).second) return false;
  const std::string oldest_key = make_call_key(next_sequence_ - kCapacity);
  if (const auto oldest = store_.get_state().find_value(Table::kAdministration, oldest_key)) {
    calls_.erase(std::string(*oldest));
    store_.erase_record(Table::kAdministration, oldest_key);
  }
  store_.put_record(Table::kAdministration, make_call_key(next_sequence_++), call);
  return true;
}

}  // namespace canopy
