#include "balancer/range_size.h"

#include <array>

#include "model/record.h"

namespace canopy {
namespace {

constexpr std::array kSizedTables{Table::kEntry, Table::kInode, Table::kVersion};
constexpr uint64_t kMaxTrashSampleCount = 256;

bool is_trash_record(std::string_view value) {
  Record record = decode_record(value);
  if (const Inode* inode = find_any_inode(record))
    return inode->attributes.link_count == 0 && inode->is_retained();
  const auto* link = std::get_if<Link>(&record);
  return link != nullptr ? link->removal.has_value() : std::holds_alternative<TrashEntry>(record);
}

}  // namespace

uint64_t measure_shard_size(const StateStore& state) {
  uint64_t size = 0;
  for (const Table table : kSizedTables) size += state.get_record_count(table);
  return size;
}

uint64_t measure_range_size(const StateStore& state, const KeyRange& range) {
  uint64_t size = 0;
  for (const Table table : kSizedTables) size += state.count_records(table, range.begin, range.end);
  return size;
}

// Each step passes over at least a third of the remaining `rank`, and over no more than all of it.
std::string find_key_in_range(const StateStore& state, const KeyRange& range, uint64_t rank) {
  for (std::string cursor = range.begin;;) {
    std::string key = range.end;
    for (const Table table : kSizedTables)
      key = state.find_key_at_rank(table, cursor, key, rank / kSizedTables.size());
    if (rank == 0 || key == range.end) return key;
    std::string next_cursor = key + '\0';
    const uint64_t passed_count = measure_range_size(state, {cursor, next_cursor});
    if (passed_count > rank) return key;
    rank -= passed_count;
    cursor = std::move(next_cursor);
  }
}

// Divides `max_rank` among the tables by their sizes.
std::string find_probe_key(const StateStore& state, std::string_view begin, uint64_t max_rank) {
  const uint64_t shard_size = std::max<uint64_t>(measure_shard_size(state), 1);
  std::string key(kKeySpaceEnd);
  if (shard_size <= max_rank) return key;
  for (const Table table : kSizedTables) {
    const __uint128_t rank = __uint128_t{max_rank} * state.get_record_count(table) / shard_size;
    key = state.find_key_at_rank(table, begin, key, static_cast<uint64_t>(rank));
  }
  return key;
}

uint64_t estimate_trash_bytes(const StateStore& state, const KeyRange& range) {
  const uint64_t record_count = state.count_records(Table::kInode, range.begin, range.end);
  const uint64_t sample_count = std::min(record_count, kMaxTrashSampleCount);
  uint64_t sampled_bytes = 0;
  for (uint64_t index = 0; index < sample_count; ++index) {
    const std::string key = state.find_key_at_rank(Table::kInode, range.begin, range.end,
                                                   index * record_count / sample_count);
    const std::string_view value = state.find_value(Table::kInode, key).value();
    if (is_trash_record(value)) sampled_bytes += key.size() + value.size();
  }
  return sample_count == 0 ? 0 : sampled_bytes * record_count / sample_count;
}

}  // namespace canopy
