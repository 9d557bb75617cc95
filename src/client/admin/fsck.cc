#include "client/admin/fsck.h"

#include "client/admin/cut_reader.h"
#include "client/admin/replica_checker.h"
#include "client/admin/snapshot_checker.h"

namespace canopy {
namespace {

constexpr Nanoseconds kServerStatusTimeoutNs = kSecond;

FsckReport check_replicas(BlockingClient& client) {
  const Nanoseconds start_ns = client.get_monotonic_ns();
  ReplicaChecker checker;
  while (true) {
    const auto statuses = client.fetch_server_statuses(kServerStatusTimeoutNs);
    if (checker.add_sample(client.wait_for_cluster_map(), statuses, client.get_monotonic_ns())) {
      return checker.get_report();
    }
    client.report_progress("waiting for replicas to catch up");
    client.wait_poll_interval(start_ns);
  }
}

}  // namespace

FsckReport run_fsck(BlockingClient& client, InodeChecker* inode_checker) {
  std::optional<TreeChecker> checker;
  std::string catalog;
  CutResult cut = read_cut(
      client, CutOrder::kDependencies,
      [&] {
        checker.emplace();
        catalog.clear();
        if (inode_checker == nullptr) return;
        inode_checker->begin_attempt();
        checker->set_inode_observer(std::bind_front(&InodeChecker::add_inode, inode_checker));
      },
      [&](Table table, std::string_view key, std::string_view value) {
        if (table != Table::kDirectoryTime) checker->add_record(table, key, value);
        if (table == Table::kInode && key == get_snapshot_catalog_key()) catalog = value;
        if (table == Table::kInode && inode_checker != nullptr)
          inode_checker->add_record(key, value);
      });
  FsckReport report = check_replicas(client);
  report.shard_count = client.wait_for_cluster_map().shards.size();
  report.counts = checker->get_counts();
  for (FsckProblem& problem : cut.problems) report.problems.push_back(std::move(problem));
  for (FsckProblem& problem : checker->find_problems())
    report.problems.push_back(std::move(problem));
  if (cut.wait_warning) report.warnings.push_back(*cut.wait_warning);
  if (inode_checker != nullptr) inode_checker->finish_report(*checker, report);
  checker.reset();
  try {
    report.snapshot_count = check_snapshots(
        client, decode_payload_record<SnapshotCatalog>(catalog).snapshots, report.problems);
  } catch (const DecodeError& error) {
    report.problems.push_back(
        {ProblemKind::kDamagedSnapshot, std::string("the list of snapshots: ") + error.what()});
  }
  return report;
}

}  // namespace canopy
