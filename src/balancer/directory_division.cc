#include "balancer/directory_division.h"

#include "model/record.h"

namespace canopy {
namespace {

// With this many entries per piece at one level, the deeper levels add no precision.
constexpr size_t kEntriesPerPiece = 32;

// The placements of the subdirectories of `parents`, in order, or std::nullopt if `parents` have
// more than `max_entry_count` entries.
std::optional<std::vector<std::string>> list_subdirectories(const StateStore& state,
                                                            const std::vector<std::string>& parents,
                                                            size_t max_entry_count) {
  std::vector<std::string> children;
  size_t entry_count = 0;
  for (const std::string& parent : parents) {
    state.scan_directory(Table::kEntry, parent, 0,
                         [&](uint64_t /*hash*/, std::string_view name, std::string_view value) {
                           if (is_traversable(value))
                             append_predicted_step(children.emplace_back(parent), name);
                           return ++entry_count <= max_entry_count;
                         });
    if (entry_count > max_entry_count) return std::nullopt;
  }
  return children;
}

void cut_last_piece(std::vector<KeyRange>& pieces, std::string boundary) {
  if (boundary <= pieces.back().begin) return;  // Two names have one hash.
  std::string end = std::exchange(pieces.back().end, boundary);
  pieces.push_back({std::move(boundary), std::move(end)});
}

}  // namespace

std::vector<KeyRange> divide_directory(const StateStore& state, std::string_view placement,
                                       size_t depth, size_t max_piece_count) {
  std::vector<std::string> directories = {std::string(placement)};
  for (; depth > 0 && has_predictable_children(directories.front()); --depth) {
    auto children = list_subdirectories(state, directories, kEntriesPerPiece * max_piece_count);
    if (!children || children->empty()) break;
    directories = std::move(*children);
  }
  const size_t slices_per_directory = std::max<size_t>(max_piece_count / directories.size(), 1);
  const size_t slice_count = directories.size() * slices_per_directory;
  const size_t piece_count = std::min(max_piece_count, slice_count);
  std::vector<KeyRange> pieces = {get_prefix_range(placement)};
  for (size_t index = 1; index < piece_count; ++index) {
    const size_t slice = index * slice_count / piece_count;
    std::string boundary = directories[slice / slices_per_directory];
    if (const size_t offset = slice % slices_per_directory; offset > 0) {
      boundary = make_slot(boundary, kSlotCount * offset / slices_per_directory);
    } else {
      convert_to_entry_slot(boundary);  // An entry stays with its subtree.
    }
    cut_last_piece(pieces, std::move(boundary));
  }
  return pieces;
}

std::vector<KeyRange> divide_entries(const StateStore& state, std::string_view placement,
                                     const KeyRange& range, uint64_t piece_count,
                                     uint64_t share_count) {
  const uint64_t slot_count =
      find_first_slot(placement, range.end) - find_first_slot(placement, range.begin);
  piece_count = std::min(piece_count, slot_count * share_count / kSlotCount);
  const uint64_t record_count = state.skip_entries(range.begin, range.end, UINT64_MAX).record_count;
  std::vector<KeyRange> pieces = {range};
  for (uint64_t index = 1; index < piece_count; ++index) {
    const std::string key =
        state.skip_entries(range.begin, range.end, index * record_count / piece_count).next_key;
    if (get_placement(key) != placement) return {};
    cut_last_piece(pieces, std::string(round_down_to_boundary(key)));
  }
  return pieces;
}

}  // namespace canopy
