#include "channel/recent_placements.h"

#include "model/record.h"

namespace canopy {
namespace {

constexpr Nanoseconds kLifetimeNs = kSecond;
constexpr size_t kMaxPlacementCount = 16;

bool has_predicted_step(std::string_view routing_key, std::string_view name) {
  std::string step;
  append_predicted_step(step, name);
  return routing_key.find(step) != std::string_view::npos;
}

}  // namespace

void RecentPlacements::add_placement(PathPlacement placement, Nanoseconds now_ns) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.placement.path_hash == placement.path_hash;
  });
  if (entries_.size() == kMaxPlacementCount) entries_.pop_front();
  entries_.push_back({std::move(placement), now_ns + kLifetimeNs});
}

void RecentPlacements::erase_expired_placements(Nanoseconds now_ns) {
  while (!entries_.empty() && entries_.front().expiry_ns <= now_ns) entries_.pop_front();
}

std::optional<PlacementHint> RecentPlacements::find_correction(const ClientRequest& request) const {
  const std::string_view path = get_routing_key_location(request.request).path;
  if (!path.starts_with('/')) return std::nullopt;
  std::optional<PlacementHint> hint;
  const auto visit_component = [&](std::string_view name, uint64_t path_hash) {
    for (const Entry& entry : entries_) {
      if (entry.placement.path_hash != path_hash) continue;
      hint.reset();
      if (!request.routing_key.starts_with(entry.placement.placement) &&
          has_predicted_step(request.routing_key, name)) {
        hint = {static_cast<uint32_t>(name.data() + name.size() - path.data()),
                entry.placement.placement};
      }
    }
  };
  hash_path(get_handle_placement(request.root), path, visit_component);
  return hint;
}

}  // namespace canopy
