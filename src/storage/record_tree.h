// An ordered table: a B+ tree of packed blocks with order statistics.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "model/record_version.h"
#include "storage/packed_block.h"
#include "storage/state_store.h"

namespace canopy {

// Not thread-safe, const methods included. Every mutation invalidates all views.
class RecordTree {
  struct Node;
  struct RouteHint;

 public:
  // Loads the memory that an operation on `key` needs, one cache miss per step, so that the misses
  // of several keys can overlap. The tree must not be empty, and must not change meanwhile.
  class Prefetcher {
   public:
    Prefetcher(const RecordTree& tree, std::string_view key);
    // Returns false after the last step, and does nothing from then on.
    bool run_step();

   private:
    const Node* node_;
    std::string_view key_;
    RouteHint* hint_;
    size_t level_ = 0;
    bool has_slots_ = true;
  };

  RecordTree() = default;
  RecordTree(const RecordTree&) = delete;
  RecordTree& operator=(const RecordTree&) = delete;

  // Declares, while the tree is empty, that it holds entries, inodes or their versions. It then
  // maintains a digest, a byte count, and summaries of placement sizes and eras, with which scans
  // skip subdirectories and old records.
  void enable_namespace_summaries(bool holds_versions = false) {
    has_namespace_summaries_ = true;
    holds_versions_ = holds_versions;
  }

  uint64_t get_record_count() const { return root_.record_count; }
  uint64_t get_digest() const { return digest_; }
  uint64_t get_byte_count() const { return byte_count_; }  // Of the keys and values.
  std::optional<std::string_view> find_value(std::string_view key) const;
  // The number of keys that start with `prefix`, which is a prefix of `key`.
  uint64_t count_prefixed_keys(std::string_view key, std::string_view prefix) const;
  // The number of records below `key`.
  uint64_t get_rank(std::string_view key) const;
  // Requires rank < get_record_count().
  std::string get_key_at_rank(uint64_t rank) const;

  struct ScanBounds {
    std::string_view begin;
    std::optional<std::string_view> end;
    // The scan may omit records with a longer placement.
    size_t max_placement_size = kMaxStoreKeySize;
    // The scan may omit records whose stamp, or versions whose end, is lower.
    Era min_era = 0;
  };
  // Returns false if `visit` did.
  bool scan_records(const ScanBounds& bounds, RecordVisitor visit) const;

  void put_record(std::string_view key, std::string_view value);
  // Equals put_record for each of `puts`, whose keys must ascend strictly. Builds whole leaves
  // where no existing key lies between them.
  void put_ascending_records(std::span<const StoreMutation> puts);
  void erase_record(std::string_view key);
  void erase_range(std::string_view begin, std::string_view end);

 private:
  // A leaf has records in `block` and no children. An inner node has separators in `block`: key N
  // is the inclusive lower bound of child N + 1. Only the root can be empty.
  struct Node {
    PackedBlock block;
    std::vector<Node> children;
    uint64_t record_count = 0;
    size_t min_placement_size = kMaxStoreKeySize;
    Era era_bound = 0;  // No record has a higher era. An erasure does not lower it.

    bool is_leaf() const { return children.empty(); }
    size_t find_child(std::string_view key) const;
    bool has_space(std::string_view key, std::string_view value) const;  // For a leaf.
  };

  // The child indexes that recently led to a key. They are never invalidated: the leaf that they
  // reach is used only after a check that the key belongs to it.
  struct RouteHint {
    uint32_t fingerprint = 0;
    uint32_t record_index = 0;  // In the leaf.
    std::array<uint8_t, 8> child_indexes = {};

    uint8_t& get_child_index(size_t level) { return child_indexes[level % child_indexes.size()]; }
  };

  enum class Side : bool { kLower, kUpper };

  static bool scan_node(const Node& node, const ScanBounds& bounds, RecordVisitor visit);
  static void erase_children(Node& parent, size_t begin, size_t end);
  static bool try_merge_children(Node& parent, size_t left_index);
  static void rebalance_child(Node& parent, size_t index);

  size_t get_placement_size(std::string_view key) const;
  // Raises the era bounds on `path_`.
  void add_to_era_bounds(std::string_view key, std::string_view value);
  // Both update `digest_` and `byte_count_`.
  void add_to_totals(std::string_view key, std::string_view value);
  void subtract_from_totals(std::string_view key, std::string_view value);
  // Sets `path_`. `select_child(node, level)` returns a child index.
  template <typename ChildSelector>
  void descend_to_leaf(const ChildSelector& select_child) const;
  // Whether `key` is below the lower bound of the leaf after that of `path_`.
  bool is_below_next_leaf(std::string_view key) const;
  // Whether the separator on that `side` of the leaf of `path_` exists and starts with `prefix`.
  bool has_separator_prefix(Side side, std::string_view prefix) const;
  // Sets `path_` to the leaf for `key` and returns the key's position in it.
  PackedBlock::Position seek_key(std::string_view key) const;
  // seek_key for a key other than that of the previous call.
  PackedBlock::Position search_tree(std::string_view key) const;
  // Recomputes the node's summaries. None of its placements is shorter than `lower_bound`.
  void summarize_node(Node& node, size_t lower_bound) const;
  // Makes the existing `key` the last one of the leaf of `path_`, unless that leaf has another key
  // in (key, gap_end].
  bool try_end_leaf_at(std::string_view key, std::string_view gap_end);
  // Appends the leading `puts` that belong and fit in the leaf of `path_`. Returns their number.
  size_t fill_leaf(std::span<const StoreMutation> puts);
  // Splits the leaf of `path_` before record `split_index`, for the insertion of `key`.
  void split_leaf(size_t split_index, std::string_view key);
  // Inserts `right`, which was split off the last node of `path_`, into that node's parent.
  void insert_sibling(std::string_view separator, Node right);
  void erase_node_range(Node& node, std::string_view begin, std::string_view end);
  void collapse_root();

  mutable Node root_;
  // From the root to the leaf of the last lookup; empty after a structural change.
  mutable absl::InlinedVector<Node*, 8> path_;
  // The result of the last seek_key, until the next mutation. A write usually follows a read.
  mutable std::optional<PackedBlock::Position> last_position_;
  mutable KeyCopy last_key_;
  mutable std::array<RouteHint, 256> route_hints_;
  uint64_t digest_ = 0;
  uint64_t byte_count_ = 0;
  bool has_namespace_summaries_ = false;
  bool holds_versions_ = false;
};

}  // namespace canopy
