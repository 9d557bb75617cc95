#include "controller/shard_count.h"

#include <algorithm>
#include <string_view>

namespace canopy {
namespace {

// With fewer, the event loop and its network, disk and apply threads use them all.
constexpr uint32_t kMinCoreCount = 8;
// One executes the shard's requests, and one applies the entries of two backups.
constexpr uint32_t kCoresPerShard = 2;
// Each further shard costs packets. A larger cluster has cores enough, and packets limit its
// bursts.
constexpr uint32_t kMaxDefaultShardCount = 16;

std::string_view get_host(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

}  // namespace

uint32_t choose_shards_per_server(const std::map<ServerId, ServerReport>& reports) {
  std::map<std::string_view, uint32_t> server_counts;  // By host.
  for (const auto& [server, report] : reports) ++server_counts[get_host(report.address)];
  uint32_t core_count = UINT32_MAX;
  for (const auto& [server, report] : reports)
    core_count = std::min(core_count, report.core_count / server_counts[get_host(report.address)]);
  if (reports.empty() || core_count < kMinCoreCount) return 1;
  const auto cluster_limit = static_cast<uint32_t>(kMaxDefaultShardCount / reports.size());
  return std::max(1U, std::min(core_count / kCoresPerShard, cluster_limit));
}

}  // namespace canopy
