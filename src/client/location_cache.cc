#include "client/location_cache.h"

#include <algorithm>
#include <bit>

#include "model/record.h"

namespace canopy {
namespace {

uint64_t extend_path_hash(uint64_t path_hash, std::string_view component) {
  return (std::rotl(path_hash, 23) ^ hash_name(component)) * 0x9e3779b97f4a7c15;
}

void apply_component(std::string& placement, std::string_view component) {
  if (component != "..") {
    if (has_predictable_children(placement)) append_predicted_step(placement, component);
  } else if (!placement.empty()) {
    placement.pop_back();
    placement.resize(get_placement(placement).size());
  }
}

// Replaces both arguments with those of the parent, if the last component predicts the last step.
bool remove_predictable_component(std::string_view& path, std::string_view& placement) {
  const std::string_view trimmed = path.substr(0, path.find_last_not_of('/') + 1);
  const size_t name_offset = trimmed.rfind('/') + 1;
  if (trimmed.empty() || placement.empty()) return false;
  const std::string_view parent = get_placement(placement.substr(0, placement.size() - 1));
  std::string predicted(parent);
  apply_component(predicted, trimmed.substr(name_offset));
  if (predicted != placement) return false;
  path = path.substr(0, name_offset);
  placement = parent;
  return true;
}

}  // namespace

uint64_t LocationCache::predict_placement(const Handle& base, std::string_view path,
                                          std::string& placement) const {
  placement.assign(path.starts_with('/') || base.empty() ? root_placement_
                                                         : get_handle_placement(base));
  uint64_t path_hash = hash_name(placement);
  uint64_t applied_sequence = 0;
  while (!path.empty()) {
    const std::string_view component = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(path.size(), component.size() + 1));
    if (component.empty() || component == ".") continue;
    path_hash = extend_path_hash(path_hash, component);
    const auto cached = placements_.find(path_hash);
    if (cached != placements_.end() && cached->second.sequence > applied_sequence) {
      placement = cached->second.placement;
      applied_sequence = cached->second.sequence;
    } else {
      apply_component(placement, component);
    }
  }
  return path_hash;
}

void LocationCache::predict_anchor(const Request& request, std::string& anchor) const {
  const Location& location = get_anchor_location(request);
  std::string_view path = location.path;
  uint64_t name_hash = request.cookie;
  if (request.operation != Operation::kReaddir) {
    path = path.substr(0, path.find_last_not_of('/') + 1);
    if (path.empty()) {
      const auto address = location.path.empty() ? decode_handle(location.base) : std::nullopt;
      anchor.assign(round_down_to_boundary(address ? address->key : get_root_inode_key()));
      return;
    }
    const size_t name_offset = path.rfind('/') + 1;
    name_hash = hash_name(path.substr(name_offset));
    path = path.substr(0, name_offset);
  }
  predict_placement(location.base, path, anchor);
  anchor.append(make_slot({}, get_hash32(name_hash)));
}

void LocationCache::apply_placement_hint(const Request& request, const PlacementHint& hint) {
  const Location& location = get_anchor_location(request);
  std::string_view path = std::string_view(location.path).substr(0, hint.path_size);
  std::string_view placement = hint.placement;
  // The highest mispredicted directory corrects the prediction for all of its subtree.
  while (remove_predictable_component(path, placement)) {
  }
  record_placement(location.base, path, placement);
  record_placement(location.base, std::string_view(location.path).substr(0, hint.path_size),
                   hint.placement);
}

void LocationCache::record_placement(const Handle& base, std::string_view path,
                                     std::string_view placement) {
  std::string predicted;
  const uint64_t path_hash = predict_placement(base, path, predicted);
  if (predicted == placement) return;
  if (placements_.size() >= kMaxPlacementCount) {
    // Eviction by age never revives a hint, because a hint is older than the one superseding it.
    absl::erase_if(placements_, [&](const auto& entry) {
      return entry.second.sequence + kMaxPlacementCount / 2 <= last_sequence_;
    });
  }
  placements_[path_hash] = {std::string(placement), ++last_sequence_};
}

}  // namespace canopy
