#include "client/admin/restore_ranges.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr size_t kMaxSampleCount = 1 << 16;
// A shard's share then exceeds the mean by about the inverse of this.
constexpr size_t kPartCountPerShard = 16;
// Half of the least `trash_limit_mib`.
constexpr uint64_t kNegligibleTrashBytes = 1 << 19;

// The records that count toward a shard's limit; see TrashCollector.
bool belongs_to_trash(Table table, std::string_view value) {
  if (is_trash_entry(value)) return true;
  if (table != Table::kInode) return false;
  Record record = decode_record(value);
  const Inode* inode = find_any_inode(record);
  const Link* link = inode != nullptr ? &inode->links.first : std::get_if<Link>(&record);
  return link != nullptr && link->removal;
}

// One more range than sorted `boundaries`. Those between equal ones are empty.
std::vector<KeyRange> split_key_space(const std::vector<std::string>& boundaries) {
  std::vector<KeyRange> ranges(boundaries.size() + 1, get_prefix_range(""));
  for (size_t index = 0; index < boundaries.size(); ++index)
    ranges[index].end = ranges[index + 1].begin = boundaries[index];
  return ranges;
}

}  // namespace

void RestoreRangePlanner::KeySample::add_key(std::string_view key, uint64_t byte_count) {
  for (total_bytes += byte_count; keys.size() * stride < total_bytes;) {
    keys.emplace_back(round_down_to_boundary(key));
    if (keys.size() < kMaxSampleCount) continue;
    for (size_t index = 1; index < kMaxSampleCount / 2; ++index)
      keys[index] = std::move(keys[2 * index]);
    keys.resize(kMaxSampleCount / 2);
    stride *= 2;
  }
}

std::vector<std::string> RestoreRangePlanner::KeySample::list_quantiles(size_t count) const {
  std::vector<std::string> quantiles;
  for (size_t index = 1; index < count; ++index)
    quantiles.push_back(keys.at(index * keys.size() / count));
  return quantiles;
}

uint64_t RestoreRangePlanner::KeySample::count_bytes(const KeyRange& range) const {
  return stride *
         (std::ranges::lower_bound(keys, range.end) - std::ranges::lower_bound(keys, range.begin));
}

void RestoreRangePlanner::add_record(Table table, std::string_view key, std::string_view value) {
  records_.add_key(key, key.size() + value.size());
  if (belongs_to_trash(table, value)) trash_.add_key(key, key.size() + value.size());
}

std::vector<std::vector<KeyRange>> RestoreRangePlanner::compute_ranges(size_t shard_count) {
  std::ranges::sort(records_.keys);
  std::ranges::sort(trash_.keys);
  const uint64_t trash_share = trash_.total_bytes / shard_count;
  const uint64_t max_trash_bytes =
      std::max(trash_share + trash_share / kPartCountPerShard, kNegligibleTrashBytes);
  // One range per shard keeps most directories with their parents.
  std::vector<std::vector<KeyRange>> ranges;
  for (const KeyRange& range : split_key_space(records_.list_quantiles(shard_count))) {
    if (trash_.count_bytes(range) > max_trash_bytes) return interleave_ranges(shard_count);
    ranges.emplace_back(is_valid_range(range) ? 1 : 0, range);
  }
  return ranges;
}

std::vector<std::vector<KeyRange>> RestoreRangePlanner::interleave_ranges(
    size_t shard_count) const {
  std::vector<std::string> boundaries;
  std::ranges::merge(records_.list_quantiles(kPartCountPerShard * shard_count),
                     trash_.list_quantiles(kPartCountPerShard * shard_count),
                     std::back_inserter(boundaries));
  // As fractions of the totals.
  struct Load {
    double bytes = 0;
    double trash_bytes = 0;
  };
  std::vector<std::pair<KeyRange, Load>> parts;
  for (const KeyRange& range : split_key_space(boundaries)) {
    if (!is_valid_range(range)) continue;
    parts.emplace_back(range,
                       Load{static_cast<double>(records_.count_bytes(range)) / records_.total_bytes,
                            static_cast<double>(trash_.count_bytes(range)) / trash_.total_bytes});
  }
  std::ranges::stable_sort(parts, std::greater(), [](const auto& part) {
    return std::max(part.second.bytes, part.second.trash_bytes);
  });
  std::vector<std::vector<KeyRange>> ranges(shard_count);
  std::vector<Load> loads(shard_count);
  for (const auto& [range, part] : parts) {
    // This choice adds the least to the sum of the squared loads.
    const auto load = std::ranges::min_element(loads, {}, [part = part](const Load& shard) {
      return shard.bytes * part.bytes + shard.trash_bytes * part.trash_bytes;
    });
    load->bytes += part.bytes;
    load->trash_bytes += part.trash_bytes;
    ranges[load - loads.begin()].push_back(range);
  }
  for (std::vector<KeyRange>& shard_ranges : ranges)
    std::ranges::sort(shard_ranges, {}, &KeyRange::begin);
  return ranges;
}

}  // namespace canopy
