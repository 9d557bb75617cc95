#include "client/location_cache.h"

#include "model/record.h"

namespace canopy {

uint64_t LocationCache::predict_placement(const Handle& base, std::string_view path,
                                          std::string& placement) const {
  placement.assign(path.starts_with('/') || base.empty() ? root_placement_
                                                         : get_handle_placement(base));
  uint64_t applied_sequence = 0;
  return hash_path(placement, path, [&](std::string_view component, uint64_t path_hash) {
    const auto cached = placements_.find(path_hash);
    if (cached != placements_.end() && cached->second.sequence > applied_sequence) {
      placement = cached->second.placement;
      applied_sequence = cached->second.sequence;
    } else {
      apply_component(placement, component);
    }
  });
}

void LocationCache::predict_routing_key(const Request& request, std::string& routing_key) const {
  const Location& location = get_routing_key_location(request);
  std::string_view path = location.path;
  uint64_t name_hash = request.cookie;
  if (request.operation != Operation::kReaddir) {
    path = trim_trailing_slashes(path);
    if (path.empty()) {
      const auto address = location.path.empty() ? decode_handle(location.base) : std::nullopt;
      routing_key.assign(round_down_to_boundary(address ? address->key : get_root_inode_key()));
      return;
    }
    const size_t name_offset = path.rfind('/') + 1;
    name_hash = hash_name(path.substr(name_offset));
    path = path.substr(0, name_offset);
  }
  predict_placement(location.base, path, routing_key);
  routing_key.append(make_slot({}, get_hash32(name_hash)));
}

void LocationCache::apply_placement_hint(const Request& request, const PlacementHint& hint) {
  const Location& location = get_routing_key_location(request);
  if (request.operation == Operation::kRename && hint.path_size == location.path.size()) {
    // The renamed directory keeps its placement.
    return record_placement(request.destination.base, request.destination.path, hint.placement);
  }
  std::string_view path = std::string_view(location.path).substr(0, hint.path_size);
  std::string_view placement = hint.placement;
  remove_predictable_components(path, placement);
  record_placement(location.base, path, placement);
  record_placement(location.base, std::string_view(location.path).substr(0, hint.path_size),
                   hint.placement);
}

void LocationCache::record_placement(const Handle& base, std::string_view path,
                                     std::string_view placement) {
  std::string predicted;
  const uint64_t path_hash = predict_placement(base, path, predicted);
  if (predicted != placement) store_placement(path_hash, placement);
}

void LocationCache::store_placement(uint64_t path_hash, std::string_view placement) {
  if (placements_.size() >= kMaxPlacementCount) {
    // Eviction by age never revives a hint, because a hint is older than the one superseding it.
    absl::erase_if(placements_, [&](const auto& entry) {
      return entry.second.sequence + kMaxPlacementCount / 2 <= last_sequence_;
    });
  }
  placements_[path_hash] = {std::string(placement), ++last_sequence_};
}

}  // namespace canopy
