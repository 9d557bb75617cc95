// The rows of recent moves of hot ranges, which every shard adds to its replies.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "model/packed_rows.h"

namespace canopy {

// Without this, each move of a hot range costs one forward per client, all at its exporter. A reply
// costs no packet. The times are logical, so a client can compare those of different shards.
class RecentRows {
 public:
  static constexpr size_t kMaxRowCount = 128;
  // Two shards learn of a row at about the same time, but for the delay of a broadcast.
  static constexpr uint64_t kMaxSkewMs = 20;

  void add_row(RangeRow row, uint64_t logical_time_ms) {
    entries_.push_back({std::move(row), logical_time_ms + kMaxSkewMs});
    if (entries_.size() > kMaxRowCount) entries_.pop_front();
    packed_rows_.clear();
  }

  // The rows that no shard's reply had at `logical_time_ms`. Valid until the next add_row. On the
  // critical path.
  const PackedRows& find_rows_since(uint64_t logical_time_ms) {
    size_t count = 0;
    for (auto entry = entries_.rbegin();
         entry != entries_.rend() && entry->known_time_ms > logical_time_ms; ++entry) {
      ++count;
    }
    const auto [packed, is_new] = packed_rows_.try_emplace(count);
    if (is_new) {
      std::vector<RangeRowView> rows;
      for (size_t index = entries_.size() - count; index < entries_.size(); ++index)
        rows.push_back(make_row_view(entries_[index].row));
      packed->second = pack_rows(rows);
    }
    return packed->second;
  }

 private:
  struct Entry {
    RangeRow row;
    uint64_t known_time_ms = 0;  // From when all shards are assumed to know the row.
  };

  std::deque<Entry> entries_;                 // Oldest first.
  std::map<size_t, PackedRows> packed_rows_;  // The newest rows, by their count.
};

}  // namespace canopy
