#include "controller/map_check.h"

#include <fmt/format.h>

#include "controller/server_selection.h"

namespace canopy {
namespace {

bool is_valid_member_list(const std::vector<ServerId>& servers, size_t server_count) {
  return servers.size() <= kMaxMemberCount && !find_duplicate_server(servers) &&
         absl::c_all_of(servers, [&](ServerId server) { return server < server_count; });
}

std::string find_entry_defect(const ShardEntry& entry, size_t server_count) {
  if (!is_valid_member_list(entry.members, server_count))
    return fmt::format("members=[{}]", fmt::join(entry.members, ", "));
  if (entry.preferred_members.empty() ||
      !is_valid_member_list(entry.preferred_members, server_count))
    return fmt::format("preferred_members=[{}]", fmt::join(entry.preferred_members, ", "));
  if (const std::optional<MemberChange>& change = entry.change;
      change &&
      (change->joining >= server_count || contains_server(entry.members, change->joining) ||
       (change->leaving ? !contains_server(entry.members, *change->leaving)
                        : entry.members.size() == kMaxMemberCount))) {
    return fmt::format("joining={} and members=[{}]", change->joining,
                       fmt::join(entry.members, ", "));
  }
  if (contains_server(list_voters(entry), entry.primary)) return {};
  return fmt::format("primary={} and voters=[{}]", entry.primary,
                     fmt::join(list_voters(entry), ", "));
}

std::string find_epoch_defect(const ShardEntry& previous, const ShardEntry& next) {
  const bool has_same_primary =
      next.primary == previous.primary && next.primary_incarnation == previous.primary_incarnation;
  if (next.epoch > previous.epoch || (next.epoch == previous.epoch && has_same_primary)) return {};
  return fmt::format("epoch={} and primary={} after epoch={} and primary={}", next.epoch,
                     next.primary, previous.epoch, previous.primary);
}

}  // namespace

std::string find_map_defect(const ClusterMap& previous, const ClusterMap& next) {
  if (next.version <= previous.version || next.servers.size() < previous.servers.size() ||
      next.shards.size() < previous.shards.size()) {
    return fmt::format("version {} with {} servers and {} shards follows version {} with {} and {}",
                       next.version, next.servers.size(), next.shards.size(), previous.version,
                       previous.servers.size(), previous.shards.size());
  }
  for (ShardId shard = 0; shard < next.shards.size(); ++shard) {
    const ShardEntry& entry = next.shards[shard];
    const ShardEntry* stored = shard < previous.shards.size() ? &previous.shards[shard] : nullptr;
    if (stored != nullptr && *stored == entry) continue;
    std::string defect = stored == nullptr ? "" : find_epoch_defect(*stored, entry);
    if (defect.empty() &&
        (stored == nullptr || find_entry_defect(*stored, previous.servers.size()).empty()))
      defect = find_entry_defect(entry, next.servers.size());
    if (!defect.empty()) return fmt::format("shard {} has {}", shard, defect);
  }
  return {};
}

}  // namespace canopy
