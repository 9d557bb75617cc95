// Support for the tests of quotas.
#pragma once

#include "client/admin/fsck.h"
#include "client/quota_administration.h"
#include "client/tree_query.h"
#include "simulation/mount_fixture.h"

namespace canopy {

inline void PrintTo(const Usage& usage, std::ostream* output) {
  *output << usage.inode_count << " files, " << usage.directory_count << " directories, "
          << usage.byte_count << " bytes";
}

namespace simulation {

inline Request make_truncate(const std::string& path, uint64_t size) {
  return {
      .operation = Operation::kSetattr, .location = {{}, path}, .flags = kSetSize, .size = size};
}

// Waits for the recounts.
inline QuotaStatus fetch_counted_status(SimulatedCluster& cluster, const std::string& path) {
  const Nanoseconds end_ns = cluster.get_now_ns() + SimulatedCluster::kDefaultTimeout;
  for (; cluster.get_now_ns() < end_ns; cluster.run_for(10 * kMillisecond)) {
    auto status = decode<QuotaStatus>(
        cluster.require_success(make_quota_query({{}, path}, GetQuota{})).value);
    if (!status.is_recounting) return status;
  }
  throw SimulationFailure("the recount of " + path + " does not end");
}

inline Usage fetch_counted_usage(SimulatedCluster& cluster, const std::string& path) {
  return fetch_counted_status(cluster, path).usage;
}

// Lists the tree, so it reads no counter and no charge.
inline Usage scan_usage(SimulatedCluster& cluster, const std::string& path) {
  BlockingClient client = cluster.get_client().make_blocking_client();
  const auto fail = [](const std::string& failed_path, int error) {
    throw SimulationFailure(fmt::format("{}: error={}", failed_path, error));
  };
  const UsageRow total = measure_usage(client, {}, path, {}, UsageGrouping::kNone, fail).total;
  return {total.file_count, total.directory_count, total.byte_count};
}

inline std::vector<std::string> list_fsck_problems(BlockingClient& client) {
  std::vector<std::string> descriptions;
  for (const FsckProblem& problem : run_fsck(client).problems)
    descriptions.push_back(problem.description);
  return descriptions;
}

}  // namespace simulation
}  // namespace canopy
