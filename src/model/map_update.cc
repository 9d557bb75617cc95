#include "model/map_update.h"

#include "base/check.h"

namespace canopy {
namespace {

template <typename Update, typename Entry>
std::vector<Update> list_changed_entries(const std::vector<Entry>& entries, uint64_t base_version) {
  std::vector<Update> updates;
  for (uint32_t id = 0; id < entries.size(); ++id) {
    if (entries[id].changed_version > base_version) updates.push_back({id, entries[id]});
  }
  return updates;
}

template <typename Update, typename Entry>
void assign_entries(std::vector<Entry>& entries, const std::vector<Update>& updates) {
  for (const auto& [id, entry] : updates) {
    if (id == entries.size()) entries.emplace_back();
    entries.at(id) = entry;
  }
}

}  // namespace

MapUpdate make_map_update(const ClusterMap& map, uint64_t base_version) {
  return {.base_version = base_version,
          .version = map.version,
          .active_controller = map.active_controller,
          .servers = list_changed_entries<ServerUpdate>(map.servers, base_version),
          .shards = list_changed_entries<ShardUpdate>(map.shards, base_version),
          .revoked_key_ids = map.revoked_key_ids};
}

void apply_map_update(ClusterMap& map, const MapUpdate& update) {
  CHECK_INVARIANT(update.base_version <= map.version && map.version < update.version,
                  "base_version={} map.version={} version={}", update.base_version, map.version,
                  update.version);
  map.version = update.version;
  map.active_controller = update.active_controller;
  map.revoked_key_ids = update.revoked_key_ids;
  assign_entries(map.servers, update.servers);
  assign_entries(map.shards, update.shards);
}

}  // namespace canopy
