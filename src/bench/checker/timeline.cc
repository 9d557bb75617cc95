#include "bench/checker/timeline.h"

#include <algorithm>
#include <utility>

#include "bench/checker/disjoint_sets.h"

namespace canopy::checker {
namespace {

constexpr uint32_t kNoWriter = UINT32_MAX;

// Returns [0, size) sorted by key, and by value among equal keys.
template <typename GetKey>
std::vector<uint32_t> sort_indexes(uint32_t size, GetKey get_key) {
  std::vector<std::pair<decltype(get_key(0)), uint32_t>> pairs(size);
  for (uint32_t index = 0; index < size; ++index) pairs[index] = {get_key(index), index};
  std::sort(pairs.begin(), pairs.end());
  std::vector<uint32_t> indexes(size);
  for (uint32_t index = 0; index < size; ++index) indexes[index] = pairs[index].second;
  return indexes;
}

std::vector<int64_t> find_last_write_ends(const History& history) {
  std::vector<int64_t> ends(history.get_variable_count(), INT64_MIN);
  for (uint32_t index = 0; index < history.get_size(); ++index) {
    const int64_t end = history.get_interval(index).end;
    for (const Variable variable : history.get_footprint(index).writes) {
      ends[variable] = std::max(ends[variable], end);
    }
  }
  return ends;
}

// Returns the partition of each index. Partitions are numbered in the order of their first start.
std::vector<uint32_t> assign_partitions(const History& history, const Timeline& timeline) {
  const uint32_t size = history.get_size();
  const std::vector<uint32_t> indexes =
      sort_indexes(size, [&](uint32_t index) { return history.get_interval(index).start; });
  DisjointSets sets(size);  // Of positions in `indexes`, like `first_writers`.
  std::vector<uint32_t> first_writers(history.get_variable_count(), kNoWriter);
  for (uint32_t position = 0; position < size; ++position) {
    for (const Variable variable : history.get_footprint(indexes[position]).writes) {
      if (first_writers[variable] == kNoWriter) first_writers[variable] = position;
      sets.merge_sets(first_writers[variable], position);
    }
  }
  // A merge can move a partition ahead of one that it reads from, which requires another merge.
  for (bool has_merged = true; std::exchange(has_merged, false);) {
    for (uint32_t position = size; position-- > 0;) {
      const int64_t start = history.get_interval(indexes[position]).start;
      for (const Variable variable : history.get_footprint(indexes[position]).reads) {
        const uint32_t writer = first_writers[variable];
        if (writer == kNoWriter) continue;
        if (!timeline.is_settled(variable, start) ||
            sets.find_representative(writer) > sets.find_representative(position)) {
          has_merged |= sets.merge_sets(writer, position);
        }
      }
    }
  }
  std::vector<uint32_t> partitions(size);
  for (uint32_t position = 0; position < size; ++position) {
    partitions[indexes[position]] = sets.find_representative(position);
  }
  return partitions;
}

}  // namespace

Timeline::Timeline(const History& history) : last_write_ends(find_last_write_ends(history)) {
  const uint32_t size = history.get_size();
  const std::vector<uint32_t> partitions = assign_partitions(history, *this);
  const auto get_end = [&](uint32_t index) {
    const int64_t end = history.get_interval(index).end;
    return std::pair(end == kNeverEnds ? UINT32_MAX : partitions[index], end);
  };
  const auto get_start = [&](Rank rank) {
    return std::pair(partitions[indexes[rank]], history.get_interval(indexes[rank]).start);
  };
  indexes = sort_indexes(size, get_end);
  start_order = sort_indexes(size, get_start);
  uint32_t started_count = 0;
  for (const uint32_t index : indexes) {
    const auto end = get_end(index);
    if (end.second == kNeverEnds) break;
    while (started_count < size && get_start(start_order[started_count]) <= end) ++started_count;
    started_counts.push_back(started_count);
  }
}

}  // namespace canopy::checker
