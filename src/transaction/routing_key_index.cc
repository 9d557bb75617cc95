#include "transaction/routing_key_index.h"

#include <absl/algorithm/container.h>

#include "base/check.h"
#include "storage/byte_strings.h"

namespace canopy {

void RoutingKeyIndex::set_ranges(std::vector<KeyRange> ranges) {
  clear_request_streams();
  ranges_ = std::move(ranges);
  absl::c_sort(ranges_, [](const auto& left, const auto& right) { return left.end < right.end; });
}

void RoutingKeyIndex::add_request_stream(std::string_view request_stream_key,
                                         std::string_view routing_key) {
  std::optional<Entry> entry = make_entry(routing_key);
  if (!entry) return;
  entry->routing_key = copy_to_arena(routing_key);
  entry->request_stream_key = copy_to_arena(request_stream_key);
  entries_.insert(*entry);
  ++added_count_;
}

absl::btree_set<RoutingKeyIndex::Entry>::const_iterator RoutingKeyIndex::find_first_entry(
    std::string_view key) const {
  const std::optional<Entry> bound = make_entry(key);
  CHECK_INVARIANT(bound, "key={} is in no indexed range", format_key(key));
  return entries_.lower_bound(*bound);
}

std::optional<std::string_view> RoutingKeyIndex::find_routing_key_after(
    const KeyRange& slice, size_t request_stream_count) const {
  if (entries_.size() <= request_stream_count) return std::nullopt;
  auto entry = find_first_entry(slice.begin);
  for (; request_stream_count > 0 && entry != entries_.end(); --request_stream_count) ++entry;
  if (entry == entries_.end() || entry->routing_key >= slice.end) return std::nullopt;
  return entry->routing_key;
}

size_t RoutingKeyIndex::remove_request_streams(
    std::string_view routing_key, size_t max_count,
    absl::FunctionRef<bool(std::string_view)> is_removed) {
  size_t count = 0;
  for (auto entry = find_first_entry(routing_key);
       count < max_count && entry != entries_.end() && entry->routing_key == routing_key;) {
    if (is_removed(entry->request_stream_key)) {
      entry = entries_.erase(entry);
      ++count;
    } else {
      ++entry;
    }
  }
  return count;
}

std::vector<std::string_view> RoutingKeyIndex::extract_request_stream_keys(const KeyRange& slice) {
  std::vector<std::string_view> request_stream_keys;
  const auto begin = find_first_entry(slice.begin);
  auto end = begin;
  for (; end != entries_.end() && end->routing_key < slice.end; ++end)
    request_stream_keys.push_back(end->request_stream_key);
  entries_.erase(begin, end);
  return request_stream_keys;
}

void RoutingKeyIndex::clear_request_streams() {
  entries_.clear();
  arena_.release();
  added_count_ = 0;
}

std::optional<RoutingKeyIndex::Entry> RoutingKeyIndex::make_entry(
    std::string_view routing_key) const {
  const auto range = absl::c_partition_point(
      ranges_, [&](const KeyRange& other) { return other.end <= routing_key; });
  if (range == ranges_.end() || routing_key < range->begin) return std::nullopt;
  const size_t prefix_size = get_common_prefix_size(range->begin, range->end);
  return Entry{static_cast<size_t>(range - ranges_.begin()),
               load_padded_big_endian64(routing_key, prefix_size), routing_key};
}

std::string_view RoutingKeyIndex::copy_to_arena(std::string_view bytes) {
  auto* const copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

}  // namespace canopy
