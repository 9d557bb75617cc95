#include "controller/shard_count.h"

#include <algorithm>
#include <string_view>

namespace canopy {
namespace {

// With fewer, the event loop and its network, disk and apply threads use them all.
constexpr uint32_t kMinCoreCount = 8;
// One executes the shard's requests, and one applies the entries of two backups.
constexpr uint32_t kCoresPerShard = 2;
// More would only wait for the event loops of a few servers, and more servers need none.
constexpr uint32_t kMaxDefaultShardCount = 16;

std::string_view get_host(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

}  // namespace

uint32_t choose_shards_per_server(const std::map<ServerId, ServerReport>& reports) {
  if (reports.empty()) return 1;
  const auto server_count = static_cast<uint32_t>(reports.size());
  uint32_t core_count = UINT32_MAX;
  for (const auto& [server, report] : reports) {
    if (get_host(report.address) != get_host(reports.begin()->second.address)) return 1;
    core_count = std::min(core_count, report.core_count / server_count);
  }
  if (core_count < kMinCoreCount) return 1;
  return std::max(1U, std::min(core_count / kCoresPerShard, kMaxDefaultShardCount / server_count));
}

std::map<ShardId, ServerId> find_logged_primaries(const std::map<ServerId, ServerReport>& reports) {
  std::map<ShardId, ServerId> primaries;
  for (const auto& [server, report] : reports) {
    for (const ReplicaReport& replica : report.replicas) {
      if (const std::optional<ServerId>& primary = replica.logged_members.preferred_primary)
        primaries[replica.shard] = *primary;
    }
  }
  const bool has_several_shards = !primaries.empty();  // Per server.
  for (const auto& [server, report] : reports) {
    for (const ReplicaReport& replica : report.replicas) {
      if (!has_several_shards || replica.logged_members.version != 0)
        primaries.try_emplace(replica.shard, replica.shard);
    }
  }
  return primaries;
}

uint32_t count_recorded_servers(const std::map<ServerId, ServerReport>& reports) {
  uint32_t count = 0;
  const auto add_server = [&](ServerId server) { count = std::max(count, server + 1); };
  for (const auto& [server, report] : reports) {
    if (report.has_used_directory || !report.replicas.empty()) add_server(server);
    for (const ReplicaReport& replica : report.replicas) {
      count = std::max(count, replica.logged_members.server_count);
      std::ranges::for_each(replica.logged_members.members, add_server);
    }
  }
  for (const auto& [shard, primary] : find_logged_primaries(reports)) add_server(primary);
  return count;
}

}  // namespace canopy
