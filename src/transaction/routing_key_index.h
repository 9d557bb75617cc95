// Finds the request streams whose retry records have to move with a slice of an exported range.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <memory_resource>
#include <optional>
#include <vector>

#include "model/key.h"

namespace canopy {

class RoutingKeyIndex {
 public:
  // Clears the index, and restricts it to the disjoint `ranges`.
  void set_ranges(std::vector<KeyRange> ranges);
  bool has_ranges() const { return !ranges_.empty(); }

  // Does nothing if `routing_key` is in no range. Earlier routing keys of the request stream stay
  // in the index.
  void add_request_stream(std::string_view request_stream_key, std::string_view routing_key);
  // The routing key that follows the first `request_stream_count` request streams in `slice`, if
  // there is one. `slice` must lie in one range.
  std::optional<std::string_view> find_routing_key_after(const KeyRange& slice,
                                                         size_t request_stream_count) const;
  // Removes up to `max_count` request streams of `routing_key` for which `is_removed` returns true.
  // Returns their number.
  size_t remove_request_streams(
      std::string_view routing_key, size_t max_count,
      absl::FunctionRef<bool(std::string_view request_stream_key)> is_removed);
  // Removes the request streams with a routing key in `slice`, which must lie in one range. The
  // views are valid until the index is cleared.
  std::vector<std::string_view> extract_request_stream_keys(const KeyRange& slice);
  void clear_request_streams();
  // Since the index was cleared, which alone frees memory.
  size_t get_added_count() const { return added_count_; }

 private:
  // Ordered by routing key. The first two fields decide most comparisons without a cache miss.
  struct Entry {
    size_t range_index = 0;
    uint64_t head = 0;  // The routing key's eight bytes after the common prefix of its range.
    std::string_view routing_key;
    std::string_view request_stream_key;

    auto operator<=>(const Entry&) const = default;
  };

  // Returns std::nullopt if `routing_key` is in no range.
  std::optional<Entry> make_entry(std::string_view routing_key) const;
  absl::btree_set<Entry>::const_iterator find_first_entry(std::string_view key) const;
  std::string_view copy_to_arena(std::string_view bytes);

  std::vector<KeyRange> ranges_;  // Sorted.
  absl::btree_set<Entry> entries_;
  std::pmr::monotonic_buffer_resource arena_;
  size_t added_count_ = 0;
};

}  // namespace canopy
