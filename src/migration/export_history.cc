#include "migration/export_history.h"

namespace canopy {
namespace {

constexpr std::string_view kKeyPrefix = "history:";

std::string make_history_key(uint64_t sequence) {
  std::string key(kKeyPrefix);
  append_big_endian64(key, sequence);
  return key;
}

}  // namespace

ExportHistory::ExportHistory(ShardContext& context) : context_(context) {
  const KeyRange keys = get_prefix_range(kKeyPrefix);
  context.get_state().scan_range(Table::kAdministration, keys.begin, keys.end,
                                 [&](std::string_view key, std::string_view value) {
                                   next_sequence_ = load_big_endian64(&key[kKeyPrefix.size()]) + 1;
                                   exports_.push_back(decode<Export>(value));
                                   return true;
                                 });
}

void ExportHistory::add_export(Export migration, ExportState state) {
  if (exports_.size() == kCapacity) {
    exports_.pop_front();
    context_.store.erase_record(Table::kAdministration,
                                make_history_key(next_sequence_ - kCapacity));
  }
  migration.state = state;
  migration.finished_ns = context_.clock.get_wall_ns();
  context_.store.put_record(Table::kAdministration, make_history_key(next_sequence_++),
                            encode(migration));
  exports_.push_back(std::move(migration));
}

}  // namespace canopy
