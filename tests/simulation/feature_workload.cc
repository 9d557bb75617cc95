#include "simulation/feature_workload.h"

#include "client/quota_administration.h"
#include "client/trash.h"
#include "client/tree_query.h"
#include "client/tree_sealer.h"
#include "simulation/cluster_checks.h"

namespace canopy::simulation {
namespace {

void require_success(const std::string& path, int error) {
  require_condition(error == 0, "a call on {} failed with error={}", path, error);
}

// The root is an ancestor of a sealed tree throughout the run.
bool is_refused_change_of_root(const checker::Call& call) {
  const Operation operation = call.request.operation;
  return call.response.error == EBUSY &&
         (operation == Operation::kSetattr || operation == Operation::kSetXattr ||
          operation == Operation::kRemoveXattr);
}

}  // namespace

void FeatureWorkload::adjust_options(ClusterOptions& options) {
  const ShardSettings defaults;
  ShardSettings& shard = options.server.shard;
  shard.transaction.retry_retention_ns = defaults.transaction.retry_retention_ns;
  // The renewals never pause, and a backup that must repeat its state transfer after each is never
  // ready.
  uint64_t& retained_bytes = options.server.replication.retained_log_bytes;
  retained_bytes = std::max<uint64_t>(retained_bytes, 4000);
  shard.file_system.forwarding_retention_ns = defaults.file_system.forwarding_retention_ns;
}

FeatureWorkload::FeatureWorkload(SimulatedCluster& cluster, uint64_t seed,
                                 std::vector<std::string> names)
    : cluster_(cluster), operator_(cluster, seed, std::move(names), environment_.failure) {
  // The recorded mkdirs fix the attributes that a listing of the root shows.
  const std::string top = fmt::format("{}/top", kUncheckedDirectory);
  cluster.require_success(make_mkdir(std::string(kUncheckedDirectory)));
  cluster.require_success(make_mkdir(top));
  BlockingClient client = cluster.get_client().make_blocking_client();
  require_success(top, client.execute_request(make_mkdir(top + "/sealed")).error);
  seal_tree(client, {}, top + "/sealed");
  environment_.log_path = top + "/log";
  const Response log = client.execute_request(make_create(environment_.log_path));
  require_success(environment_.log_path, log.error);
  environment_.log_inode_number = log.attributes.inode_number;
  Random random(~seed);
  for (int64_t count = random.draw_between(2, 3); count > 0; --count)
    users_.emplace_back(cluster, random.draw_seed(), fmt::format("{}/{}", top, count),
                        environment_);
}

void FeatureWorkload::add_snapshot_operator(uint64_t seed) {
  snapshot_operator_.emplace(cluster_, seed, environment_);
  environment_.has_snapshot_operator = true;
}

void FeatureWorkload::start_round(Nanoseconds duration_ns) {
  if (snapshot_operator_) snapshot_operator_->start_round(duration_ns);
  operator_.start_round(duration_ns);
  for (MountUser& user : users_) user.start_round(duration_ns);
}

bool FeatureWorkload::is_idle() const {
  if (!environment_.failure.empty()) throw SimulationFailure(environment_.failure);
  if (snapshot_operator_ && !snapshot_operator_->is_idle()) return false;
  return operator_.is_idle() && std::ranges::all_of(users_, &MountUser::is_idle);
}

void FeatureWorkload::finish_workload(TracePointCounts& counts) {
  verify_records(cluster_);
  verify_models();
  BlockingClient client = cluster_.get_client().make_blocking_client();
  if (snapshot_operator_) snapshot_operator_->finish_workload(client);
  verify_reclamation(client);
  if (snapshot_operator_) verify_freed_versions(cluster_);
  verify_models();
  for (MountUser& user : users_) user.kill_mount();
  wait_until_quiescent(cluster_);
  verify_quota_counters(client);
  counts.merge(environment_.counts);
  counts["call.refused_by_policy"] = cluster_.erase_calls([this](const checker::Call& call) {
    return operator_.explains_refusal(call) || is_refused_change_of_root(call);
  });
}

void FeatureWorkload::verify_models() {
  for (MountUser& user : users_) user.start_verification();
  require_condition(cluster_.run_until([this] { return is_idle(); }),
                    "timeout of the comparison with the mounts' models");
}

void FeatureWorkload::verify_quota_counters(BlockingClient& client) {
  for (const QuotaStatus& quota : list_quotas(client)) {
    const UsageRow total =
        measure_usage(client, {}, quota.path, {}, UsageGrouping::kNone, require_success).total;
    const Usage usage{total.file_count, total.directory_count, total.byte_count};
    require_condition(quota.usage == usage,
                      "the quota {} counts {} files and {} bytes instead of {} and {}", quota.path,
                      quota.usage.inode_count, quota.usage.byte_count, usage.inode_count,
                      usage.byte_count);
  }
}

// After a purge, the mounts delete the objects of all files that have no name.
void FeatureWorkload::verify_reclamation(BlockingClient& client) {
  // A shard may purge the same entry.
  const auto check_error = [](const std::string& path, int error) {
    if (error != ESTALE) require_success(path, error);
  };
  purge_trash({client, {}, check_error}, std::string(kUncheckedDirectory));
  std::set<uint64_t> linked_inodes{environment_.log_inode_number};
  for (MountUser& user : users_) {
    user.get_tree().record_purge_of_all_entries();
    for (const auto& [path, inode_number] : user.get_tree().list_files())
      linked_inodes.insert(inode_number);
  }
  const Nanoseconds end_ns = cluster_.get_now_ns() + SimulatedCluster::kDefaultTimeout;
  while (true) {
    uint64_t unlinked_inode = 0;
    data_.list_objects([&](const fuse::ObjectName& name, const std::filesystem::path&) {
      if (!linked_inodes.contains(name.inode_number)) unlinked_inode = name.inode_number;
    });
    if (unlinked_inode == 0) return;
    require_condition(cluster_.get_now_ns() < end_ns, "no mount deletes the object of inode={}",
                      unlinked_inode);
    cluster_.run_for(200 * kMillisecond);
  }
}

}  // namespace canopy::simulation
