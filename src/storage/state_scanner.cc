#include "storage/state_scanner.h"

namespace canopy {

std::string StateScanner::read_batch(const StateStore& state, size_t max_bytes) {
  MutationBatch batch;
  for (; !is_finished(); ++table_index_) {
    const auto table = static_cast<Table>(table_index_);
    const std::optional<std::string> next_cursor =
        state.scan_table(table, cursor_, [&](std::string_view key, std::string_view value) {
          batch.add_put(table, key, value);
          return batch.get_size() < max_bytes;
        });
    cursor_ = next_cursor.value_or("");
    if (next_cursor) break;
  }
  return batch.take_bytes();
}

}  // namespace canopy
