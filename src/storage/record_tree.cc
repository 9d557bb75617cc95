#include "storage/record_tree.h"

#include <utility>

namespace canopy {
namespace {

constexpr size_t kMaxLeafSize = 4000;       // With its header and a typical prefix: 4 KiB.
constexpr size_t kMaxLeafRecordCount = 60;  // PackedBlock::prefetch_slots covers this many.
constexpr size_t kMaxChildCount = 60;       // Keeps separators of kMaxStoreKeySize below 64 KiB.
constexpr size_t kMinBulkRecordCount = 16;  // Fewer records do not justify rebuilding a leaf.

template <typename Vector>
auto get_iterator(Vector& vector, size_t index) {
  return vector.begin() + static_cast<ptrdiff_t>(index);
}

// All keys of a slot have one fingerprint, so that a prefetch of the slot serves them.
uint32_t compute_fingerprint(std::string_view key) {
  return hash_last_word(key.substr(0, get_placement(key).size() + kStepSize));
}

uint64_t hash_record(std::string_view key, std::string_view value) {
  return compute_checksum(value, compute_checksum(key, 0));
}

// The store accepts any bytes.
Era read_era(bool is_version, std::string_view key, std::string_view value) try {
  if (!is_version) return get_record_era(value);
  return key.size() < sizeof(Era) ? UINT32_MAX : load_big_endian32(&key[key.size() - sizeof(Era)]);
} catch (const DecodeError&) {
  return UINT32_MAX;
}

}  // namespace

size_t RecordTree::Node::find_child(std::string_view key) const {
  const PackedBlock::Position position = block.find_key(key);
  return position.index + (position.is_match ? 1 : 0);
}

bool RecordTree::Node::has_space(std::string_view key, std::string_view value) const {
  return record_count == 0 ||
         (record_count < kMaxLeafRecordCount && block.predict_size(key, value) <= kMaxLeafSize);
}

RecordTree::Prefetcher::Prefetcher(const RecordTree& tree, std::string_view key)
    : node_(&tree.root_), key_(key) {
  const uint32_t fingerprint = compute_fingerprint(key);
  hint_ = &tree.route_hints_[fingerprint % tree.route_hints_.size()];
  // A key that has a hint was used recently, so its memory is still cached.
  if (std::exchange(hint_->fingerprint, fingerprint) == fingerprint) node_ = nullptr;
}

bool RecordTree::Prefetcher::run_step() {
  if (node_ == nullptr) return false;
  if (!has_slots_) {
    node_->block.prefetch_slots();
  } else if (node_->is_leaf()) {
    hint_->record_index = std::exchange(node_, nullptr)->block.prefetch_key(key_);
  } else {
    const size_t index = node_->find_child(key_);
    hint_->get_child_index(level_++) = index;
    node_ = &node_->children[index];
    prefetch_bytes<sizeof(Node)>(node_);
  }
  has_slots_ = !has_slots_;
  return node_ != nullptr;
}

std::optional<std::string_view> RecordTree::find_value(std::string_view key) const {
  if (root_.record_count == 0 || key.size() > kMaxStoreKeySize) return std::nullopt;
  const PackedBlock::Position position = seek_key(key);
  if (!position.is_match) return std::nullopt;
  return path_.back()->block.get_value(position.index);
}

uint64_t RecordTree::count_prefixed_keys(std::string_view key, std::string_view prefix) const {
  if (root_.record_count == 0) return 0;
  const PackedBlock::Position position = seek_key(key);
  const PackedBlock& block = path_.back()->block;
  // Keys with `prefix` are contiguous, so one of them or a separator with it would be adjacent.
  const bool has_lower = position.index > 0 ? block.has_key_prefix(position.index - 1, prefix)
                                            : has_separator_prefix(Side::kLower, prefix);
  const bool has_upper = position.index < block.get_count()
                             ? block.has_key_prefix(position.index, prefix)
                             : has_separator_prefix(Side::kUpper, prefix);
  if (!has_lower && !has_upper) return 0;
  return get_rank(get_prefix_range(prefix).end) - get_rank(prefix);
}

uint64_t RecordTree::get_rank(std::string_view key) const {
  uint64_t rank = 0;
  const Node* node = &root_;
  while (!node->is_leaf()) {
    const size_t child_index = node->find_child(key);
    for (size_t index = 0; index < child_index; ++index) rank += node->children[index].record_count;
    node = &node->children[child_index];
  }
  return rank + node->block.find_key(key).index;
}

std::string RecordTree::get_key_at_rank(uint64_t rank) const {
  const Node* node = &root_;
  while (!node->is_leaf()) {
    for (node = node->children.data(); rank >= node->record_count; ++node) {
      rank -= node->record_count;
    }
  }
  KeyBuffer buffer;
  return std::string(node->block.get_key(rank, buffer));
}

bool RecordTree::scan_records(const ScanBounds& bounds, RecordVisitor visit) const {
  return scan_node(root_, bounds, visit);
}

void RecordTree::put_record(std::string_view key, std::string_view value) {
  add_to_totals(key, value);
  PackedBlock::Position position = seek_key(key);
  last_position_.reset();
  const bool has_era = holds_versions_ || value.starts_with(kStampTag);
  if (position.is_match) {
    if (has_era) add_to_era_bounds(key, value);
    PackedBlock& block = path_.back()->block;
    const std::string_view old_value = block.get_value(position.index);
    subtract_from_totals(key, old_value);
    if (old_value.size() == value.size()) return block.overwrite_value(position.index, value);
    block.erase_records(position.index, position.index + 1);
    for (Node* node : path_) --node->record_count;
  }
  while (!path_.back()->has_space(key, value)) {
    // Ascending insertions leave full leaves behind, and a large record gets its own leaf.
    const size_t count = path_.back()->record_count;
    const bool is_split_at_key =
        position.index == count || count == 1 || value.size() > kMaxLeafSize / 2;
    split_leaf(is_split_at_key ? position.index : count / 2, key);
    position = search_tree(key);
  }
  path_.back()->block.insert_record(position.index, key, value);
  if (has_era) add_to_era_bounds(key, value);
  const size_t placement_size = get_placement_size(key);
  for (Node* node : path_) {
    ++node->record_count;
    node->min_placement_size = std::min(node->min_placement_size, placement_size);
  }
}

void RecordTree::put_ascending_records(std::span<const StoreMutation> puts) {
  while (!puts.empty()) {
    const StoreMutation& first = puts.front();
    put_record(first.key, first.operand);
    puts = puts.subspan(1);
    if (puts.size() >= kMinBulkRecordCount &&
        try_end_leaf_at(first.key, puts[kMinBulkRecordCount - 1].key)) {
      puts = puts.subspan(fill_leaf(puts));
    }
  }
}

bool RecordTree::try_end_leaf_at(std::string_view key, std::string_view gap_end) {
  const size_t next_index = search_tree(key).index + 1;
  PackedBlock& block = path_.back()->block;
  if (next_index == block.get_count()) return true;
  KeyBuffer buffer;
  const std::string_view next_key = block.get_key(next_index, buffer);
  if (next_key <= gap_end) return false;
  insert_sibling(next_key, {.block = block.split_block(next_index)});
  path_.clear();
  search_tree(key);
  return true;
}

size_t RecordTree::fill_leaf(std::span<const StoreMutation> puts) {
  Node& leaf = *path_.back();
  puts = puts.first(std::min(puts.size(), kMaxLeafRecordCount - leaf.record_count));
  const auto is_in_leaf = [this](const StoreMutation& put) { return is_below_next_leaf(put.key); };
  puts = {puts.begin(), std::partition_point(puts.begin(), puts.end(), is_in_leaf)};
  puts = puts.first(leaf.block.append_puts(puts, kMaxLeafSize));
  size_t placement_size = kMaxStoreKeySize;
  for (const StoreMutation& put : puts) {
    add_to_totals(put.key, put.operand);
    if (holds_versions_ || put.operand.starts_with(kStampTag))
      add_to_era_bounds(put.key, put.operand);
    placement_size = std::min(placement_size, get_placement_size(put.key));
  }
  for (Node* node : path_) {
    node->record_count += puts.size();
    node->min_placement_size = std::min(node->min_placement_size, placement_size);
  }
  return puts.size();
}

void RecordTree::erase_record(std::string_view key) {
  if (key.size() > kMaxStoreKeySize) return;
  const PackedBlock::Position position = seek_key(key);
  if (!position.is_match) return;
  last_position_.reset();
  PackedBlock& block = path_.back()->block;
  subtract_from_totals(key, block.get_value(position.index));
  block.erase_records(position.index, position.index + 1);

  const size_t placement_size = get_placement_size(key);
  bool is_minimum_stale = has_namespace_summaries_;
  for (size_t level = path_.size(); level-- > 0;) {
    Node& node = *path_[level];
    --node.record_count;
    if (is_minimum_stale && node.min_placement_size == placement_size) {
      summarize_node(node, placement_size);
    }
    is_minimum_stale = node.min_placement_size > placement_size;
    if (level == 0) break;
    Node& parent = *path_[level - 1];
    rebalance_child(parent, static_cast<size_t>(&node - parent.children.data()));
  }
  collapse_root();
}

void RecordTree::erase_range(std::string_view begin, std::string_view end) {
  if (begin >= end) return;
  last_position_.reset();
  if (has_namespace_summaries_) {
    scan_records({begin, end}, [this](std::string_view key, std::string_view value) {
      subtract_from_totals(key, value);
      return true;
    });
  }
  erase_node_range(root_, begin, end);
  collapse_root();
}

bool RecordTree::scan_node(const Node& node, const ScanBounds& bounds, RecordVisitor visit) {
  if (node.min_placement_size > bounds.max_placement_size || node.era_bound < bounds.min_era)
    return true;
  const PackedBlock& block = node.block;
  if (node.is_leaf()) {
    const size_t end = bounds.end ? block.find_key(*bounds.end).index : block.get_count();
    return block.visit_records(block.find_key(bounds.begin).index, end, visit);
  }
  const size_t first = node.find_child(bounds.begin);
  const size_t last = bounds.end ? node.find_child(*bounds.end) : block.get_count();
  for (size_t index = first; index <= last; ++index) {
    const ScanBounds child_bounds = {index == first ? bounds.begin : std::string_view(),
                                     index == last ? bounds.end : std::nullopt,
                                     bounds.max_placement_size, bounds.min_era};
    if (!scan_node(node.children[index], child_bounds, visit)) return false;
  }
  return true;
}

void RecordTree::erase_children(Node& parent, size_t begin, size_t end) {
  if (begin >= end) return;
  const size_t first_separator = begin == 0 ? 0 : begin - 1;
  parent.block.erase_records(first_separator,
                             std::min(first_separator + end - begin, parent.block.get_count()));
  parent.children.erase(get_iterator(parent.children, begin), get_iterator(parent.children, end));
}

bool RecordTree::try_merge_children(Node& parent, size_t left_index) {
  Node& left = parent.children[left_index];
  Node& right = parent.children[left_index + 1];
  if (left.is_leaf()) {
    if (left.block.predict_size(right.block) > kMaxLeafSize * 3 / 4 ||
        left.record_count + right.record_count > kMaxLeafRecordCount * 3 / 4) {
      return false;
    }
  } else {
    if (left.children.size() + right.children.size() > kMaxChildCount * 3 / 4) return false;
    KeyBuffer buffer;
    left.block.insert_record(left.block.get_count(), parent.block.get_key(left_index, buffer), {});
    std::move(right.children.begin(), right.children.end(), std::back_inserter(left.children));
  }
  left.block.append_block(right.block);
  left.record_count += right.record_count;
  left.min_placement_size = std::min(left.min_placement_size, right.min_placement_size);
  left.era_bound = std::max(left.era_bound, right.era_bound);
  erase_children(parent, left_index + 1, left_index + 2);
  return true;
}

void RecordTree::rebalance_child(Node& parent, size_t index) {
  const Node& child = parent.children[index];
  if (child.record_count == 0) return erase_children(parent, index, index + 1);
  const bool is_underfull = child.is_leaf() ? child.block.get_size() < kMaxLeafSize / 4 &&
                                                  child.record_count < kMaxLeafRecordCount / 4
                                            : child.children.size() < kMaxChildCount / 4;
  if (!is_underfull || (index > 0 && try_merge_children(parent, index - 1))) return;
  if (index + 1 < parent.children.size()) try_merge_children(parent, index);
}

size_t RecordTree::get_placement_size(std::string_view key) const {
  return has_namespace_summaries_ ? get_placement(key).size() : 0;
}

void RecordTree::add_to_era_bounds(std::string_view key, std::string_view value) {
  if (!has_namespace_summaries_) return;
  const Era era = read_era(holds_versions_, key, value);
  for (Node* node : path_) node->era_bound = std::max(node->era_bound, era);
}

void RecordTree::add_to_totals(std::string_view key, std::string_view value) {
  if (!has_namespace_summaries_) return;
  digest_ += hash_record(key, value);
  byte_count_ += key.size() + value.size();
}

void RecordTree::subtract_from_totals(std::string_view key, std::string_view value) {
  if (!has_namespace_summaries_) return;
  digest_ -= hash_record(key, value);
  byte_count_ -= key.size() + value.size();
}

template <typename ChildSelector>
void RecordTree::descend_to_leaf(const ChildSelector& select_child) const {
  path_.clear();
  Node* node = &root_;
  for (; !node->is_leaf(); node = &node->children[select_child(*node, path_.size() - 1)]) {
    path_.push_back(node);
  }
  path_.push_back(node);
}

bool RecordTree::is_below_next_leaf(std::string_view key) const {
  for (size_t level = path_.size() - 1; level > 0; --level) {
    const Node& parent = *path_[level - 1];
    const auto index = static_cast<size_t>(path_[level] - parent.children.data());
    if (index + 1 < parent.children.size()) return parent.find_child(key) <= index;
  }
  return true;
}

bool RecordTree::has_separator_prefix(Side side, std::string_view prefix) const {
  for (size_t level = path_.size() - 1; level > 0; --level) {
    const Node& parent = *path_[level - 1];
    const ptrdiff_t index = path_[level] - parent.children.data() - (side == Side::kLower ? 1 : 0);
    if (index >= 0 && std::cmp_less(index, parent.block.get_count()))
      return parent.block.has_key_prefix(index, prefix);
  }
  return false;
}

PackedBlock::Position RecordTree::seek_key(std::string_view key) const {
  if (!last_position_ || key != last_key_.get_view()) {
    last_key_.assign_key(key);
    last_position_ = search_tree(key);
  }
  return *last_position_;
}

PackedBlock::Position RecordTree::search_tree(std::string_view key) const {
  if (path_.size() == 1) return root_.block.find_key(key);
  const uint32_t fingerprint = compute_fingerprint(key);
  RouteHint& hint = route_hints_[fingerprint % route_hints_.size()];
  if (hint.fingerprint == fingerprint) {
    descend_to_leaf([&](const Node& node, size_t level) {
      return std::min<size_t>(hint.get_child_index(level), node.children.size() - 1);
    });
  }
  if (!path_.empty()) {
    const PackedBlock& block = path_.back()->block;
    const PackedBlock::Position position = block.find_key(key, hint.record_index);
    if (position.is_match) return position;
    if (position.index > 0 && (position.index < block.get_count() || is_below_next_leaf(key))) {
      return position;
    }
  }
  hint.fingerprint = fingerprint;
  descend_to_leaf([&](const Node& node, size_t level) {
    const size_t index = node.find_child(key);
    node.children[index].block.prefetch_slots();
    hint.get_child_index(level) = index;
    return index;
  });
  return path_.back()->block.find_key(key);
}

void RecordTree::summarize_node(Node& node, size_t lower_bound) const {
  node.min_placement_size = kMaxStoreKeySize;
  node.record_count = node.is_leaf() ? node.block.get_count() : 0;
  for (size_t index = 0; index < node.record_count && node.min_placement_size > lower_bound;
       ++index) {
    KeyBuffer buffer;
    node.min_placement_size =
        std::min(node.min_placement_size, get_placement_size(node.block.get_key(index, buffer)));
  }
  for (const Node& child : node.children) {
    node.record_count += child.record_count;
    node.min_placement_size = std::min(node.min_placement_size, child.min_placement_size);
  }
}

void RecordTree::split_leaf(size_t split_index, std::string_view key) {
  PackedBlock& block = path_.back()->block;
  KeyBuffer left_buffer;
  KeyBuffer right_buffer;
  const std::string_view left_key =
      split_index == 0 ? key : block.get_key(split_index - 1, left_buffer);
  const std::string_view right_key =
      split_index == block.get_count() ? key : block.get_key(split_index, right_buffer);
  insert_sibling(right_key.substr(0, get_common_prefix_size(left_key, right_key) + 1),
                 {.block = block.split_block(split_index)});
  path_.clear();
}

void RecordTree::insert_sibling(std::string_view separator, Node right) {
  if (path_.size() == 1) {
    Node new_root = {.record_count = root_.record_count,
                     .min_placement_size = root_.min_placement_size,
                     .era_bound = root_.era_bound};
    new_root.children.push_back(std::move(root_));
    root_ = std::move(new_root);
    path_.push_back(root_.children.data());
  }
  Node& left = *path_.back();
  right.era_bound = left.era_bound;
  summarize_node(right, left.min_placement_size);
  summarize_node(left, left.min_placement_size);
  path_.pop_back();
  Node& parent = *path_.back();
  const auto index = static_cast<size_t>(&left - parent.children.data());
  parent.block.insert_record(index, separator, {});
  parent.children.insert(get_iterator(parent.children, index + 1), std::move(right));
  if (parent.children.size() <= kMaxChildCount) return;

  const size_t left_count = parent.children.size() / 2;
  KeyBuffer buffer;
  const std::string_view parent_separator = parent.block.get_key(left_count - 1, buffer);
  Node sibling = {.block = parent.block.split_block(left_count)};
  parent.block.erase_records(left_count - 1, left_count);
  sibling.children.assign(std::make_move_iterator(get_iterator(parent.children, left_count)),
                          std::make_move_iterator(parent.children.end()));
  parent.children.resize(left_count);
  insert_sibling(parent_separator, std::move(sibling));
}

void RecordTree::erase_node_range(Node& node, std::string_view begin, std::string_view end) {
  if (node.is_leaf()) {
    node.block.erase_records(node.block.find_key(begin).index, node.block.find_key(end).index);
  } else {
    const size_t first = node.find_child(begin);
    const size_t last = node.find_child(end);
    erase_children(node, first + 1, last);
    const size_t boundary_end = first + (first == last ? 1 : 2);
    for (size_t index = boundary_end; index-- > first;) {
      erase_node_range(node.children[index], begin, end);
      if (node.children[index].record_count == 0) erase_children(node, index, index + 1);
    }
    for (size_t index = boundary_end; index-- > first;) {
      if (index < node.children.size()) rebalance_child(node, index);
    }
  }
  summarize_node(node, node.min_placement_size);
}

void RecordTree::collapse_root() {
  path_.clear();
  while (root_.children.size() == 1) {
    Node child = std::move(root_.children.front());
    root_ = std::move(child);
  }
}

}  // namespace canopy
