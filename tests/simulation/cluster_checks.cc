#include "simulation/cluster_checks.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include "model/quota_ledger.h"
#include "namespace/link_migrator.h"
#include "support/shard_dump_check.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kPollIntervalNs = 7 * kMillisecond;
constexpr size_t kMaxXattrReadCount = 16;  // Larger directories hold only bulk files.
constexpr std::array kTransientTables{
    std::pair{Table::kLock, "lock"}, std::pair{Table::kParked, "parked"},
    std::pair{Table::kOutbox, "outbox"}, std::pair{Table::kExport, "export"}};

std::vector<KeyValue> read_table(const StateStore& state, Table table) {
  std::vector<KeyValue> records;
  for (std::optional<std::string> cursor = ""; cursor;) {
    cursor = state.scan_table(table, *cursor, [&](std::string_view key, std::string_view value) {
      records.push_back({std::string(key), std::string(value)});
      return true;
    });
  }
  std::sort(records.begin(), records.end(),
            [](const KeyValue& left, const KeyValue& right) { return left.key < right.key; });
  return records;
}

const StateStore& get_replica_state(SimulatedCluster& cluster, ServerId server, ShardId shard) {
  return *cluster.find_server(server)->find_replica_state(shard);
}

std::string describe_replicas(SimulatedCluster& cluster) {
  constexpr std::array kStateNames{"catching up", "backup", "recovering", "serving"};
  std::string text;
  const ClusterMap map = cluster.get_cluster_map();
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ShardEntry& entry = map.shards[shard];
    text += fmt::format("\nshard {}: epoch={} primary={} members={} has_change={}", shard,
                        entry.epoch, entry.primary, entry.members, entry.change.has_value());
    for (ServerId server = 0; server < cluster.get_server_count(); ++server) {
      if (const auto status = cluster.find_replica_status(server, shard)) {
        text += fmt::format("\n  server{}: {} epoch={} applied={} committed={} {}", server,
                            kStateNames.at(static_cast<size_t>(status->state)), status->epoch,
                            status->applied_index, status->committed_index, status->problem);
      }
    }
  }
  return text;
}

// Each function named describe_* returns an empty string if it finds no problem.
std::string describe_transient_records(const StateStore& state, ShardId shard) {
  for (const auto& [table, name] : kTransientTables) {
    if (state.get_record_count(table) == 0) continue;
    return fmt::format("{} records remain: shard {} has {}, the first with key {}", name, shard,
                       state.get_record_count(table), format_key(read_table(state, table)[0].key));
  }
  std::string problem;
  state.scan_range(Table::kInode, make_ledger_key(0), make_ledger_key(UINT64_MAX),
                   [&](std::string_view key, std::string_view value) {
                     if (decode_payload_record<QuotaLedger>(value).counters.has_recounts())
                       problem = "a recount is pending for the ledger " + format_key(key);
                     return true;
                   });
  return problem;
}

std::string describe_replica_difference(SimulatedCluster& cluster, ShardId shard,
                                        const ShardEntry& entry) {
  for (size_t index = 0; index < kTableCount; ++index) {
    const auto table = static_cast<Table>(index);
    const auto expected = read_table(get_replica_state(cluster, entry.primary, shard), table);
    for (const ServerId member : entry.members) {
      if (member != entry.primary &&
          read_table(get_replica_state(cluster, member, shard), table) != expected) {
        return fmt::format("replicas differ: table {} of shard {} on server{}{}", index, shard,
                           member, describe_replicas(cluster));
      }
    }
  }
  return {};
}

// Reads all tables at one instant, because shards start transactions by themselves.
std::vector<ShardDump> dump_shards(SimulatedCluster& cluster) {
  std::vector<ShardStatus> statuses;
  for (ShardId shard = 0, count = cluster.get_shard_count(); shard < count; ++shard)
    statuses.push_back(cluster.fetch_shard_status(shard));
  const ClusterMap map = cluster.get_cluster_map();
  std::vector<ShardDump> dumps;
  for (ShardId shard = 0; shard < statuses.size(); ++shard) {
    const StateStore& state = get_replica_state(cluster, map.shards[shard].primary, shard);
    dumps.push_back({statuses[shard].owned_rows, read_table(state, Table::kEntry),
                     read_table(state, Table::kInode), read_table(state, Table::kLock),
                     statuses[shard].waiting_count + state.get_record_count(Table::kParked) +
                         state.get_record_count(Table::kOutbox)});
  }
  return dumps;
}

void start_read(SimulatedClient& client, const Request& request,
                const std::shared_ptr<TreeRead>& read) {
  ++read->outstanding_count;
  client.submit_request(request, [&client, request, read](const Response& response) {
    --read->outstanding_count;
    if (response.error != 0) read->failed_call = checker::format_call({request, response});
    if (response.next_cookie != 0) {
      Request next_page = request;
      next_page.cookie = response.next_cookie;
      start_read(client, next_page, read);
    }
    for (const DirectoryEntry& entry : response.entries) {
      if (entry.name == kUncheckedDirectory.substr(1)) continue;
      if (!read->visited_inodes.insert(entry.inode_number).second) continue;
      const Location location{entry.handle, ""};
      if (S_ISDIR(entry.file_type))
        start_read(client, {Operation::kReaddir, location, {}, kWithAttributes}, read);
      // The handle of a file can expire.
      const Location name{request.location.base, request.location.path + entry.name};
      if (S_ISLNK(entry.file_type)) start_read(client, {Operation::kReadlink, name}, read);
      if (response.entries.size() <= kMaxXattrReadCount)
        start_read(client, {Operation::kListXattr, name}, read);
    }
    if (request.operation != Operation::kListXattr) return;
    for (const absl::string_view name : absl::StrSplit(response.value, '\0', absl::SkipEmpty())) {
      start_read(client,
                 {.operation = Operation::kGetXattr,
                  .location = request.location,
                  .name = std::string(name)},
                 read);
    }
  });
}

void check_linearizability(const SimulatedCluster& cluster) {
  const checker::CheckResult result = checker::check_history(cluster.get_history());
  if (result.verdict == checker::Verdict::kLinearizable) return;
  throw SimulationFailure(fmt::format("{}: {}",
                                      result.verdict == checker::Verdict::kViolation
                                          ? "the history is not linearizable"
                                          : "the linearizability check is inconclusive",
                                      result.explanation));
}

// The sequential model has no times. A directory's ctime is gathered from all of its shards.
void check_change_times(const SimulatedCluster& cluster) {
  std::map<uint64_t, std::vector<std::pair<const checker::Call*, int64_t>>> reads_by_inode;
  const auto check_read = [&](const checker::Call& call, const Attributes& attributes) {
    auto& reads = reads_by_inode[attributes.inode_number];
    for (const auto& [earlier, ctime_ns] : reads) {
      if (earlier->end_time > call.start_time || ctime_ns <= attributes.ctime_ns) continue;
      throw SimulationFailure(fmt::format("the ctime of inode {} fell from {} to {}:\n{}\n{}",
                                          attributes.inode_number, ctime_ns, attributes.ctime_ns,
                                          format_call(*earlier), format_call(call)));
    }
    reads.emplace_back(&call, attributes.ctime_ns);
  };
  for (const checker::Call& call : cluster.get_history()) {
    if (call.response.error != 0 || (call.request.flags & kSkipDirectoryTimes) != 0) continue;
    if (call.request.operation == Operation::kStat) check_read(call, call.response.attributes);
    for (const DirectoryEntry& entry : call.response.entries) {
      if (entry.attributes) check_read(call, *entry.attributes);
    }
  }
}

// No single clock decides: a time needs two servers whose clocks have been about that far ahead.
void check_times_are_not_ahead(SimulatedCluster& cluster) {
  Nanoseconds tolerance_ns = 300 * kMillisecond;
  std::vector<Nanoseconds> offsets_ns(cluster.get_server_count());
  for (ServerId server = 0; server < offsets_ns.size(); ++server) {
    const SimulatedHost& host = cluster.get_host(make_server_node(server));
    offsets_ns[server] = host.get_max_wall_offset_ns();
    tolerance_ns += host.get_monotonic_gain_ns();
  }
  std::ranges::sort(offsets_ns, std::greater());
  const size_t rank = cluster.get_options().server_count == 1 ? 0 : 1;
  for (const checker::Call& call : cluster.get_history()) {
    const Nanoseconds lead_ns =
        call.response.attributes.ctime_ns -
        cluster.get_client().get_return_times_ns().at(&call - cluster.get_history().data()) -
        offsets_ns[rank];
    if (call.response.error != 0 || lead_ns <= tolerance_ns) continue;
    throw SimulationFailure(fmt::format("a ctime is {} ns ahead of all clocks but one:\n{}",
                                        lead_ns, format_call(call)));
  }
}

}  // namespace

std::string describe_activity(SimulatedCluster& cluster) {
  if (!cluster.is_healthy()) return "the cluster is not healthy" + describe_replicas(cluster);
  const ClusterMap map = cluster.get_cluster_map();
  std::string problem;
  for (ShardId shard = 0; shard < map.shards.size() && problem.empty(); ++shard) {
    const StateStore& state = get_replica_state(cluster, map.shards[shard].primary, shard);
    problem = find_link_migration(state) ? "the link migration is unfinished"
                                         : describe_transient_records(state, shard);
  }
  for (ShardId shard = 0; shard < map.shards.size() && problem.empty(); ++shard) {
    problem = describe_replica_difference(cluster, shard, map.shards[shard]);
  }
  return problem;
}

std::shared_ptr<const TreeRead> start_tree_read(SimulatedClient& client) {
  auto read = std::make_shared<TreeRead>();
  start_read(client, make_stat("/"), read);
  start_read(client, make_request(Operation::kListXattr, "/"), read);
  start_read(client, make_request(Operation::kReaddir, "/", kWithAttributes), read);
  return read;
}

void wait_until_quiescent(SimulatedCluster& cluster) {
  const Nanoseconds start_ns = cluster.get_now_ns();
  for (std::string problem; !(problem = describe_activity(cluster)).empty();) {
    const Nanoseconds elapsed_ns = cluster.get_now_ns() - start_ns;
    if (elapsed_ns > SimulatedCluster::kDefaultTimeout) throw SimulationFailure(problem);
    cluster.run_for(kPollIntervalNs + elapsed_ns / 16);
  }
}

void verify_records(SimulatedCluster& cluster) {
  const Nanoseconds limit_ns = cluster.get_now_ns() + SimulatedCluster::kDefaultTimeout;
  std::vector<ShardDump> dumps;
  // The balancer may start a move during the scan, and a superseded attempt may still be running.
  for (bool is_stable = false; !is_stable && cluster.get_now_ns() < limit_ns;) {
    wait_until_quiescent(cluster);
    const uint64_t handoff_count = cluster.get_trace_point_count("migration.exported");
    dumps = dump_shards(cluster);
    is_stable = handoff_count == cluster.get_trace_point_count("migration.exported") &&
                std::all_of(dumps.begin(), dumps.end(), [](const ShardDump& shard) {
                  return shard.parked_count == 0 && shard.locks.empty();
                });
  }
  for (const FsckProblem& problem : check_shard_dumps(dumps)) {
    throw SimulationFailure(
        fmt::format("fsck: {}: {}", get_problem_name(problem.kind), problem.description));
  }
}

void verify_cluster(SimulatedCluster& cluster) {
  verify_records(cluster);
  if (!cluster.get_options().records_history) return;
  const auto read = start_tree_read(cluster.get_client());
  if (!cluster.run_until([&] { return read->outstanding_count == 0; }) ||
      !read->failed_call.empty()) {
    throw SimulationFailure("the final read of the tree failed: " + read->failed_call);
  }
  check_linearizability(cluster);
  check_change_times(cluster);
  check_times_are_not_ahead(cluster);
}

}  // namespace canopy::simulation
