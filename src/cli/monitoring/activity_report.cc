#include "cli/monitoring/activity_report.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "cli/monitoring/hot_subtrees.h"
#include "cli/monitoring/move_report.h"
#include "client/path.h"
#include "model/operation_names.h"

namespace canopy {
namespace {

constexpr double kMinSubtreeShare = 0.05;  // Of the cluster's requests.
constexpr double kMinNamedShare = 0.01;    // The name of a colder directory is not fetched.
constexpr size_t kMaxRangeCount = 12;      // Per shard.
// Only the busiest shards list ranges, whose names take two reads each.
constexpr size_t kMaxDetailedShardCount = 256;
constexpr size_t kMaxClientCount = 10;
constexpr size_t kMaxMoveCount = 32;
constexpr size_t kMaxBlockedCount = 100;
constexpr Nanoseconds kMaxIntervalNs = 60 * kSecond;
constexpr Nanoseconds kReconnectTimeoutNs = 3 * kSecond;

std::string format_client_id(uint64_t client) { return fmt::format("{:016x}", client); }

// A ShardClient uses the id of its shard, and a client process a random 64-bit number.
bool is_shard_id(const ClusterSample& sample, uint64_t client) {
  return client < sample.shards.size();
}

ReportJson select_largest(std::vector<ReportJson> rows, const char* field, size_t max_count) {
  absl::c_stable_sort(rows, [&](const ReportJson& left, const ReportJson& right) {
    return left.at(field) > right.at(field);
  });
  rows.resize(std::min(rows.size(), max_count));
  return rows;
}

// Calls visit(shard, request, rate), with the rate of the requests that the sample stands for.
template <typename Visitor>
void visit_requests(const ClusterSample& sample, Visitor visit) {
  for (ShardId shard = 0; shard < sample.shards.size(); ++shard) {
    const RequestWindow& window = sample.shards[shard].activity.window;
    for (const RequestSample& request : window.samples) {
      visit(shard, request, window.get_request_rate() / window.samples.size());
    }
  }
}

// Interpolates within a bucket, as Prometheus does. Null without values.
ReportJson find_quantile_ms(const std::vector<uint64_t>& counts, double quantile) {
  double rank = quantile * absl::c_accumulate(counts, 0.0);
  if (rank == 0) return nullptr;
  size_t index = 0;
  for (; rank > counts[index]; ++index) rank -= counts[index];
  const double upper_ms =
      static_cast<double>(DurationHistogram::get_upper_bound_ns(index)) / kMillisecond;
  const double lower_ms = index == 0 ? 0 : upper_ms / 2;
  return lower_ms + (upper_ms - lower_ms) * rank / counts[index];
}

ReportJson make_latency_json(const std::vector<uint64_t>& counts) {
  return {{"p50_ms", find_quantile_ms(counts, 0.5)}, {"p99_ms", find_quantile_ms(counts, 0.99)}};
}

// Null unless `previous` is recent and has the status of the same process.
const ServerStatus* find_baseline(const ClusterSample& previous, const ClusterSample& sample,
                                  ServerId server) {
  const bool is_comparable =
      server < previous.servers.size() && previous.servers[server] &&
      sample.time_ns - previous.time_ns < kMaxIntervalNs &&
      previous.map.servers[server].incarnation == sample.map.servers[server].incarnation &&
      previous.servers[server]->busy_ns <= sample.servers[server]->busy_ns;
  return is_comparable ? &*previous.servers[server] : nullptr;
}

ReportJson make_server_json(const ClusterSample& sample, ServerId server) {
  std::vector<ShardId> shards;
  double request_rate = 0;
  uint64_t waiting_count = 0;
  for (ShardId shard = 0; shard < sample.shards.size(); ++shard) {
    if (sample.map.shards[shard].primary != server) continue;
    shards.push_back(shard);
    request_rate += sample.shards[shard].activity.window.get_request_rate();
    waiting_count += sample.shards[shard].status.waiting_count;
  }
  const std::optional<ServerStatus>& status = sample.servers[server];
  return {{"id", server},
          {"is_up", status.has_value()},
          {"is_drained", sample.map.servers[server].is_drained()},
          {"shards", shards},
          {"request_rate", request_rate},
          {"waiting_count", waiting_count},
          {"resident_bytes", status ? status->resident_bytes : 0},
          {"busy_percent", nullptr}};
}

void add_servers(ReportJson& report, const ClusterSample& previous, const ClusterSample& sample) {
  std::vector<uint64_t> total_counts(DurationHistogram::kBucketCount);
  for (ServerId server = 0; server < sample.servers.size(); ++server) {
    ReportJson row = make_server_json(sample, server);
    std::vector<uint64_t> counts(DurationHistogram::kBucketCount);
    const std::optional<ServerStatus>& status = sample.servers[server];
    if (const ServerStatus* baseline = status ? find_baseline(previous, sample, server) : nullptr) {
      row["busy_percent"] = std::min(100.0, 100.0 * (status->busy_ns - baseline->busy_ns) /
                                                (sample.time_ns - previous.time_ns));
      for (size_t index = 0; index < counts.size(); ++index) {
        counts[index] =
            status->commit_latency.counts.at(index) - baseline->commit_latency.counts.at(index);
        total_counts[index] += counts[index];
      }
    }
    row["commit_latency"] = make_latency_json(counts);
    report["servers"].push_back(std::move(row));
  }
  report["commit_latency"] = make_latency_json(total_counts);
}

// The directories whose names are needed for the requests that began at a handle.
std::vector<std::string> list_unnamed_placements(const ClusterSample& sample, double min_rate) {
  std::map<std::string_view, double> rates;
  visit_requests(sample, [&](ShardId, const RequestSample& request, double rate) {
    if (!request.directory.empty()) return;
    for (const std::string_view placement : list_enclosing_placements(request.routing_key))
      rates[placement] += rate;
  });
  std::vector<std::string> placements;
  for (const auto& [placement, rate] : rates) {
    if (rate >= min_rate) placements.emplace_back(placement);
  }
  return placements;
}

ReportJson make_subtrees_json(const ClusterSample& sample, const DirectoryPaths& paths,
                              double min_rate) {
  std::vector<SubtreeLoad> directories;
  visit_requests(sample, [&](ShardId shard, const RequestSample& request, double rate) {
    directories.push_back({request.directory.empty()
                               ? resolve_range(paths, get_prefix_range(request.routing_key)).path
                               : normalize_path(request.directory),
                           rate,
                           {shard}});
  });
  ReportJson rows = ReportJson::array();
  for (const auto& [path, rate, shards] : find_hot_subtrees(directories, min_rate)) {
    set_bytes_field(rows.emplace_back(ReportJson{{"request_rate", rate}, {"shards", shards}}),
                    "path", path);
  }
  return rows;
}

struct RangeLoad {
  ShardId shard = 0;
  KeyRange range;
  double request_rate = 0;
};

std::vector<RangeLoad> list_hottest_ranges(const ClusterSample& sample) {
  std::vector<std::vector<RangeLoad>> shard_ranges(sample.shards.size());
  for (ShardId shard = 0; shard < sample.shards.size(); ++shard) {
    for (const RangeRow& row : sample.shards[shard].status.owned_rows) {
      shard_ranges[shard].push_back({shard, row.range});
    }
  }
  visit_requests(sample, [&](ShardId shard, const RequestSample& request, double rate) {
    const auto load = absl::c_partition_point(shard_ranges[shard], [&](const RangeLoad& owned) {
      return owned.range.end <= request.routing_key;
    });
    if (load != shard_ranges[shard].end() && load->range.contains_key(request.routing_key))
      load->request_rate += rate;
  });
  std::vector<ShardId> shards(sample.shards.size());
  absl::c_iota(shards, 0);
  std::ranges::stable_sort(shards, std::greater(), [&](ShardId shard) {
    return sample.shards[shard].activity.window.get_request_rate();
  });
  shards.resize(std::min(shards.size(), kMaxDetailedShardCount));
  std::vector<RangeLoad> hottest;
  for (const ShardId shard : shards) {
    std::vector<RangeLoad>& ranges = shard_ranges[shard];
    absl::c_stable_sort(ranges, [](const RangeLoad& left, const RangeLoad& right) {
      return left.request_rate > right.request_rate;
    });
    ranges.resize(std::min(ranges.size(), kMaxRangeCount));
    absl::c_move(ranges, std::back_inserter(hottest));
  }
  return hottest;
}

ReportJson make_shards_json(const ClusterSample& sample, const std::vector<RangeLoad>& ranges,
                            const DirectoryPaths& paths) {
  ReportJson shards = ReportJson::array();
  for (ShardId shard = 0; shard < sample.shards.size(); ++shard) {
    const ShardSample& state = sample.shards[shard];
    shards.push_back({{"id", shard},
                      {"server", sample.map.shards[shard].primary},
                      {"is_serving", state.has_answered},
                      {"request_rate", state.activity.window.get_request_rate()},
                      {"entry_count", state.has_answered ? state.status.record_counts.at(
                                                               static_cast<size_t>(Table::kEntry))
                                                         : 0},
                      {"range_count", state.status.owned_rows.size()},
                      {"is_balancer_paused", state.status.is_balancer_paused},
                      {"ranges", ReportJson::array()}});
  }
  for (const auto& [shard, range, rate] : ranges) {
    shards[shard]["ranges"].push_back(
        make_range_json(range, resolve_range(paths, range), {{"request_rate", rate}}));
  }
  return shards;
}

ReportJson make_dashboards_json(const ClusterSample& sample) {
  ReportJson rows = ReportJson::array();
  for (size_t index = 0; index < sample.controllers.size(); ++index) {
    const std::optional<ServerStatus>& status = sample.controllers[index];
    if (!status || status->dashboard_address.empty()) continue;
    rows.push_back({{"controller", index}, {"address", status->dashboard_address}});
  }
  return rows;
}

std::string describe_cause(const BlockedRequest& request) {
  const std::string shards = fmt::to_string(fmt::join(request.awaited_shards, ", "));
  switch (request.cause) {
    case WaitCause::kEarlierAttempt:
      return shards.empty()
                 ? "its earlier attempt is still running"
                 : "its earlier attempt waits for shard " + shards + ", which does not answer";
    case WaitCause::kLock:
      return "a transaction from shard " + shards + " has locked a record";
    case WaitCause::kRemoteRead:
      return shards.empty() ? "a read that spans shards is incomplete"
                            : "shard " + shards + " has not granted a record of the path";
    case WaitCause::kGrantRelease:
      return "shard " + shards + " has not released its copy of a record";
    case WaitCause::kBacklog:
      return "it is queued behind the work of other requests";
    case WaitCause::kRecovery:
      break;
  }
  return "it is resuming after a failover";
}

}  // namespace

ReportJson make_clients_json(const ClusterSample& sample) {
  std::map<std::pair<uint64_t, uint32_t>, double> rates;  // By client and uid.
  visit_requests(sample, [&](ShardId, const RequestSample& request, double rate) {
    if (!is_shard_id(sample, request.client)) rates[{request.client, request.uid}] += rate;
  });
  std::map<uint64_t, std::string> addresses;
  for (const ShardSample& shard : sample.shards) {
    for (const ClientAddress& entry : shard.activity.addresses) {
      addresses[entry.client] = entry.address;
    }
  }
  std::vector<ReportJson> rows;
  for (const auto& [user, rate] : rates) {
    const std::string& address = addresses[user.first];
    rows.push_back({{"id", format_client_id(user.first)},
                    {"host", address.substr(0, address.rfind(':'))},
                    {"uid", user.second},
                    {"request_rate", rate}});
  }
  return select_largest(std::move(rows), "request_rate", kMaxClientCount);
}

ReportJson make_blocked_json(const ClusterSample& sample) {
  std::vector<ReportJson> rows;
  for (ShardId shard = 0; shard < sample.shards.size(); ++shard) {
    for (BlockedRequest request : sample.shards[shard].blocked_requests) {
      if (request.cause == WaitCause::kEarlierAttempt) {
        std::erase_if(request.awaited_shards, [&](ShardId awaited) {
          return awaited < sample.shards.size() && sample.shards[awaited].has_answered;
        });
      }
      rows.push_back({{"shard", shard},
                      {"client", format_client_id(request.client)},
                      {"operation", get_operation_name(request.operation)},
                      {"wait_ms", request.wait_ns / kMillisecond},
                      {"cause", describe_cause(request)},
                      {"awaited_shards", request.awaited_shards}});
      set_bytes_field(rows.back(), "path", request.path);
    }
  }
  return select_largest(std::move(rows), "wait_ms", kMaxBlockedCount);
}

// A client keeps using a relay to a server that was down until it has reconnected.
void ActivityReporter::omit_relays_of_restarts(ClusterSample& sample) {
  for (ServerId server = 0; server < sample.servers.size(); ++server) {
    std::optional<ServerStatus>& status = sample.servers[server];
    const auto incarnation = sample.map.servers[server].incarnation;
    if (server < previous_.servers.size() &&
        previous_.map.servers[server].incarnation != incarnation)
      reconnect_deadlines_ns_[server] = sample.time_ns + kReconnectTimeoutNs;
    if (!status || sample.time_ns >= reconnect_deadlines_ns_[server]) continue;
    status->request_relay.reset();
    status->relayed_client_count = 0;
  }
}

ReportJson ActivityReporter::make_report() {
  // The history comes first, so that a move that ends meanwhile is not listed twice.
  ClusterSample sample = take_cluster_sample(
      client_, {GetExportHistory{}, GetShardStatus{}, GetShardActivity{}, GetBlockedRequests{}});
  omit_relays_of_restarts(sample);
  double total_rate = 0;
  for (const ShardSample& shard : sample.shards)
    total_rate += shard.activity.window.get_request_rate();
  const std::vector<RangeLoad> ranges = list_hottest_ranges(sample);
  std::vector<Move> moves = list_recent_moves(sample, kMaxMoveCount + 1);
  const bool has_more_moves = moves.size() > kMaxMoveCount;
  if (has_more_moves) moves.pop_back();

  std::vector<std::string> keys = list_unnamed_placements(sample, kMinNamedShare * total_rate);
  for (const RangeLoad& load : ranges) keys.push_back(load.range.begin);
  for (const Move& move : moves) keys.push_back(move.state.range.begin);
  if (auto paths = fetch_available_paths(client_, sample, keys)) paths_ = std::move(*paths);

  ReportJson report = make_health_json(
      condense_findings(assess_health(sample.map, sample.servers, sample.controllers)));
  report["request_rate"] = total_rate;
  report["unavailable_shards"] = sample.list_silent_shards();
  report["dashboards"] = make_dashboards_json(sample);
  add_servers(report, previous_, sample);
  report["shards"] = make_shards_json(sample, ranges, paths_);
  report["subtrees"] = make_subtrees_json(sample, paths_, kMinSubtreeShare * total_rate);
  report["clients"] = make_clients_json(sample);
  report["blocked"] = make_blocked_json(sample);
  report["has_more_blocked"] = report["blocked"].size() == kMaxBlockedCount;
  report["has_more_moves"] = has_more_moves;
  report["moves"] = ReportJson::array();
  for (Move& move : moves) {
    move.location = resolve_range(paths_, move.state.range);
    report["moves"].push_back(make_move_json(move));
  }
  previous_ = std::move(sample);
  return report;
}

ReportJson make_health_json(const std::vector<HealthFinding>& findings) {
  ReportJson report = {{"health", get_health_name(findings)}, {"findings", ReportJson::array()}};
  for (const HealthFinding& finding : findings) {
    report["findings"].push_back({{"cause", finding.cause}, {"next_step", finding.next_step}});
  }
  return report;
}

}  // namespace canopy
