// Incremental garbage collection of one table.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "storage/logged_store.h"

namespace canopy {

class TableSweeper {
 public:
  TableSweeper(LoggedStore& store, Table table) : store_(store), table_(table) {}

  // If a slice is due, erases the records in it for which `is_garbage` returns true. Pauses for
  // `interval_ns` after each pass. Returns the time of the next slice.
  Nanoseconds sweep_table(Nanoseconds now_ns, Nanoseconds interval_ns, RecordVisitor is_garbage) {
    if (now_ns < next_slice_ns_) return next_slice_ns_;
    std::vector<std::string> garbage_keys;
    size_t visited_count = 0;
    size_t byte_count = 0;
    const auto cursor = store_.get_state().scan_table(
        table_, cursor_, [&](std::string_view key, std::string_view value) {
          if (is_garbage(key, value)) garbage_keys.emplace_back(key);
          byte_count += value.size();
          return ++visited_count < kSliceRecordCount && byte_count < kSliceBytes;
        });
    for (const std::string& key : garbage_keys) store_.erase_record(table_, key);
    cursor_ = cursor.value_or("");
    next_slice_ns_ = now_ns + kSliceIntervalNs + (cursor ? 0 : interval_ns);
    return next_slice_ns_;
  }

  // Makes the next slice due.
  void cancel_pause() { next_slice_ns_ = 0; }
  void restart_pass() {
    cursor_.clear();
    cancel_pause();
  }
  bool is_slice_due(Nanoseconds now_ns) const { return now_ns >= next_slice_ns_; }
  bool is_pass_running() const { return !cursor_.empty(); }
  Nanoseconds get_next_slice_ns() const { return next_slice_ns_; }

 private:
  static constexpr size_t kSliceRecordCount = 512;
  static constexpr size_t kSliceBytes = 256 << 10;
  static constexpr Nanoseconds kSliceIntervalNs = 2 * kMillisecond;

  LoggedStore& store_;
  Table table_;
  std::string cursor_;
  Nanoseconds next_slice_ns_ = 0;
};

}  // namespace canopy
