#include "client/range_catalog.h"

#include <absl/algorithm/container.h>

#include <bit>

namespace canopy {
namespace {

constexpr size_t kMaxVersionsPerRow = 16;  // On average.
constexpr size_t kMaxRowSetCount = 256;

uint64_t hash_row(const RangeRowView& row) {
  const uint64_t ownership = std::rotl(row.ownership.generation, 24) ^ row.ownership.shard;
  return hash_name(row.begin) + std::rotl(hash_name(row.end), 23) + ownership * 0x9e3779b97f4a7c15;
}

}  // namespace

void RangeCatalog::reset_if_full() {
  if (row_ids_.size() <= row_limit_ && version_count_ <= kMaxVersionsPerRow * row_limit_) return;
  intervals_ = {{"", {}}};
  row_ids_.clear();
  row_sets_.clear();
  version_count_ = 0;
  ++reset_count_;
}

std::span<const RangeCatalog::RowWord> RangeCatalog::intern_rows(const PackedRows& rows) {
  const uint64_t hash = hash_name(rows.bytes);
  if (const auto found = row_sets_.find(hash); found != row_sets_.end()) return found->second;
  std::vector<RowWord> words;
  unpack_rows(rows, [&](const RangeRowView& row) {
    const uint32_t row_id = intern_row(row);
    const uint32_t index = row_id / RowWord::kBitCount;
    if (words.empty() || words.back().index != index) words.push_back({index});
    words.back().bits |= uint64_t{1} << row_id % RowWord::kBitCount;
  });
  if (row_sets_.size() == kMaxRowSetCount) row_sets_.clear();
  return row_sets_[hash] = std::move(words);
}

uint32_t RangeCatalog::intern_row(const RangeRowView& row) {
  const uint64_t hash = hash_row(row);
  if (const auto found = row_ids_.find(hash); found != row_ids_.end()) return found->second;
  if (row.begin >= row.end || row.end > kKeySpaceEnd) throw DecodeError("invalid range hint");

  const Version added{row.ownership.generation, row.ownership.shard,
                      static_cast<uint32_t>(row_ids_.size())};
  row_ids_.emplace(hash, added.row_id);
  row_limit_ = std::max(row_limit_, kRowLimitPerShard * (size_t{added.shard} + 1));
  add_boundary(row.begin);
  add_boundary(row.end);
  const auto is_older = [&](const Version& version) {
    return version.generation < added.generation;
  };
  for (auto interval = intervals_.find(row.begin); interval->first < row.end; ++interval) {
    interval->second.insert(absl::c_find_if(interval->second, is_older), added);
    ++version_count_;
  }
  return added.row_id;
}

void RangeCatalog::add_boundary(std::string_view key) {
  const auto interval = std::prev(intervals_.upper_bound(key));
  if (interval->first == key) return;
  version_count_ += interval->second.size();
  intervals_.emplace(std::string(key), Versions(interval->second));
}

}  // namespace canopy
