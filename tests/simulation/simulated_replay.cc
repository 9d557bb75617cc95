#include "simulation/simulated_replay.h"

#include <absl/algorithm/container.h>

#include "base/median.h"
#include "client/quota_administration.h"
#include "client/snapshots.h"

namespace canopy::simulation {
namespace {

constexpr size_t kSetupBatchSize = 4096;
constexpr Nanoseconds kMeanKindDurationNs =
    60 * kSecond;                          // The load of a host's other tenants varies.
constexpr int64_t kTrialLeadUs = 100'000;  // A trial starts this long before the first burst.
constexpr uint32_t kFullSizeLimit = 1'000'000;

void require_result(bool is_expected, std::string_view path, int error) {
  if (!is_expected) throw SimulationFailure(fmt::format("{}: unexpected error {}", path, error));
}

uint32_t get_server_machine_count(const SimulatedReplayOptions& options) {
  return options.server_machine_count > 0
             ? std::min(options.server_machine_count, options.server_count)
             : options.server_count;
}

ClusterOptions make_cluster_options(const SimulatedReplayOptions& options) {
  std::map<ServerId, std::string> racks;
  for (ServerId server = 0; server < options.server_count && options.rack_count > 0; ++server)
    racks[server] = std::to_string(server % get_server_machine_count(options) % options.rack_count);
  return {
      .server_count = options.server_count,
      .shards_per_server = options.shards_per_server,
      .seed = options.seed,
      .records_history = false,
      .server = {.replication = {.relays_reads = options.relays_reads.value_or(true),
                                 .relays_reads_under_load = options.relays_reads.value_or(false)},
                 .log = {.segment_bytes = 1 << 20}},  // A simulated segment occupies memory.
      .failure_domains = std::move(racks),
      .server_cpu = options.profile.server_cpu,
      .network = options.profile.network};
}

std::vector<MachineKind> draw_machines(const std::vector<MachineKind>& kinds, size_t count,
                                       Random& random) {
  std::vector<MachineKind> machines;
  for (size_t index = 0; index < count; ++index) {
    machines.push_back(kinds[index * kinds.size() / count]);
    std::swap(machines.back(), random.draw_element(machines));
  }
  return machines;
}

}  // namespace

SimulatedReplay::SimulatedReplay(const SimulatedReplayOptions& options,
                                 const std::filesystem::path& workload)
    : options_(options),
      random_(options.seed),
      cluster_(make_cluster_options(options)),
      server_kinds_(
          draw_machines(options.profile.servers, get_server_machine_count(options), random_)),
      trace_(read_operations_file(workload / "ops.tsv")),
      recorder_(trace_) {
  for (ServerId machine = 0; machine < server_kinds_.size(); ++machine) {
    const auto queue = std::make_shared<PacketQueue>();
    for (ServerId server = machine; server < options.server_count; server += server_kinds_.size())
      cluster_.get_host(make_server_node(server)).get_network().set_packet_queue(queue);
    apply_server_kind(machine);
  }
  swap_random_server_kinds();
  const auto first = absl::c_find_if(trace_.operations, [](const TraceOperation& operation) {
    return operation.tag_index != kBackgroundTagIndex;
  });
  if (first != trace_.operations.end()) first_burst_operation_ = &*first;
  const auto setup = read_setup_file(workload / "setup.tsv");
  if (options.adverse.has_full_size_limit) {
    load_tree_at_full_size(setup.entries);
  } else {
    load_tree(setup.entries);
  }
  if (options.adverse.has_false_failover) cause_false_failover();
  if (options.inode_limit) {
    BlockingClient client = cluster_.get_client().make_blocking_client();
    set_quota(client, "/", {.inode_limit = options.inode_limit});
  }
  add_client_processes();
  cluster_.run_for(kSecond);
}

void SimulatedReplay::apply_server_kind(ServerId server) {
  const MachineKind& kind = server_kinds_[get_machine_index(server)];
  for (ServerId other = get_machine_index(server); other < options_.server_count;
       other += server_kinds_.size())
    cluster_.get_disk(other).set_latency(kind.minimum_sync_ns, kind.maximum_sync_ns);
  SimulatedNetwork& network = cluster_.get_host(make_server_node(server)).get_network();
  network.get_packet_queue().apply_settings(kind.packets, random_, cluster_.get_now_ns());
}

void SimulatedReplay::swap_server_kinds(ServerId first, ServerId second) {
  std::swap(server_kinds_[get_machine_index(first)], server_kinds_[get_machine_index(second)]);
  apply_server_kind(first);
  apply_server_kind(second);
}

void SimulatedReplay::swap_random_server_kinds() {
  const ServerId first = random_.draw_index(options_.server_count);
  const ServerId second = random_.draw_index(options_.server_count);
  const auto has_owner = [&](ServerId server) {
    return burst_owner_ && get_machine_index(*burst_owner_) == get_machine_index(server);
  };
  if (!has_owner(first) && !has_owner(second)) swap_server_kinds(first, second);
  cluster_.get_scheduler().schedule_after(2 * kMeanKindDurationNs / std::ssize(server_kinds_),
                                          [this] { swap_random_server_kinds(); });
}

void SimulatedReplay::add_client_processes() {
  if (options_.process_count == 0) {
    for (const TraceOperation& operation : trace_.operations) {
      options_.process_count = std::max(options_.process_count, operation.client + 1);
    }
  }
  const uint32_t machine_count =
      options_.client_machine_count > 0 ? options_.client_machine_count : options_.process_count;
  for (const MachineKind& kind : draw_machines(options_.profile.clients, machine_count, random_)) {
    client_machines_.push_back(std::make_shared<PacketQueue>());
    client_machines_.back()->apply_settings(kind.packets, random_, cluster_.get_now_ns());
  }
  for (uint32_t index = 0; index < options_.process_count; ++index) {
    SimulatedClient& client = cluster_.add_client();
    client.share_range_catalog(cluster_.get_client());
    SimulatedHost& host = client.get_host();
    host.get_network().set_packet_queue(client_machines_[index % machine_count]);
    if (!options_.opens_connections) continue;
    host.post_task(0, [&host, server_count = options_.server_count] {
      for (ServerId server = 0; server < server_count; ++server) {
        host.get_network().open_connection(make_server_node(server), TrafficClass::kClient);
      }
    });
  }
}

// One depth at a time, so that each parent exists.
void SimulatedReplay::load_tree(std::vector<TreeEntry> entries) {
  const auto get_depth = [](const TreeEntry& entry) { return absl::c_count(entry.path, '/'); };
  std::ranges::stable_sort(entries, {}, get_depth);
  for (size_t index = 0; index < entries.size(); ++index) {
    const TreeEntry& entry = entries[index];
    if (index > 0 &&
        (index % kSetupBatchSize == 0 || get_depth(entry) > get_depth(entries[index - 1]))) {
      wait_for_replies();
    }
    ++outstanding_count_;
    const TraceCall call = entry.type == 'd' ? TraceCall::kMkdir : TraceCall::kCreate;
    const auto handle_response = [this, &entry](const Response& response) {
      require_result(response.error == 0, entry.path, response.error);
      --outstanding_count_;
    };
    cluster_.get_client().submit_request(make_trace_request({.call = call, .path = entry.path}),
                                         handle_response);
    if ((index + 1) * options_.snapshot_count / entries.size() >
        index * options_.snapshot_count / entries.size()) {
      wait_for_replies();
      BlockingClient client = cluster_.get_client().make_blocking_client();
      create_snapshot(client, std::to_string(cluster_.get_now_ns()));
    }
  }
  wait_for_replies();
}

// The background is spread under the default limit, as it would be at its real size.
void SimulatedReplay::load_tree_at_full_size(std::vector<TreeEntry> entries) {
  const auto burst_begin = absl::c_stable_partition(entries, [](const TreeEntry& entry) {
    return entry.path.find("/job-") == std::string_view::npos;  // See get_burst_root.
  });
  load_tree({entries.begin(), burst_begin});
  cluster_.run_for(kSecond);
  cluster_.get_server_settings().balancer.max_range_record_count = kFullSizeLimit;
  for (ServerId server = 0; server < options_.server_count; ++server) cluster_.crash_server(server);
  for (ServerId server = 0; server < options_.server_count; ++server)
    cluster_.restart_server(server);
  wait_until_restored();
  BlockingClient client = cluster_.get_client().make_blocking_client();
  client.call_all_shards(SetBalancerPaused{true});
  load_tree({burst_begin, entries.end()});
  cluster_.run_for(2 * kSecond);
  client.call_all_shards(SetBalancerPaused{false});
}

// Pauses a primary for longer than its backups wait under load, and for less than a failure.
void SimulatedReplay::cause_false_failover() {
  const auto run_writes = [&](Nanoseconds duration_ns) {
    for (Nanoseconds time_ns = 0; time_ns < duration_ns; time_ns += kMillisecond) {
      ++outstanding_count_;
      cluster_.get_client().submit_request(make_stat("/"),
                                           [this](const Response&) { --outstanding_count_; });
      cluster_.run_for(kMillisecond);
    }
  };
  const ShardId shard = cluster_.fetch_owners(get_prefix_range(get_root_inode_key())).at(0);
  run_writes(3 * kSecond);
  const ShardEntry entry = cluster_.get_cluster_map().shards[shard];
  SimulatedHost& host = cluster_.get_host(make_server_node(entry.primary));
  host.set_paused(true);
  run_writes(180 * kMillisecond);
  host.set_paused(false);
  wait_for_replies();
  if (cluster_.get_cluster_map().shards[shard].failover_count == entry.failover_count)
    throw SimulationFailure(fmt::format("a pause of server {} caused no failover", entry.primary));
  wait_until_restored();
}

void SimulatedReplay::wait_until_restored() {
  const auto is_preferred = [](const ShardEntry& entry) {
    return entry.primary == entry.preferred_members.front();
  };
  const Nanoseconds deadline_ns = cluster_.get_now_ns() + SimulatedCluster::kDefaultTimeout;
  while (!cluster_.is_healthy() ||
         !absl::c_all_of(cluster_.get_cluster_map().shards, is_preferred)) {
    if (cluster_.get_now_ns() > deadline_ns)
      throw SimulationFailure("the shards have not returned to their preferred primaries");
    cluster_.run_for(100 * kMillisecond);
  }
}

void SimulatedReplay::wait_for_replies() {
  if (!cluster_.run_until([&] { return outstanding_count_ == 0; })) {
    throw SimulationFailure(fmt::format("{} requests got no reply", outstanding_count_));
  }
}

void SimulatedReplay::schedule_fault(const std::string& name, int64_t time_ms,
                                     const std::function<void(SimulatedCluster&)>& inject_fault) {
  cluster_.get_scheduler().schedule_after(time_ms * kMillisecond, [=, this] {
    writes_by_fault_.emplace_back(name, LatencyHistogram());
    inject_fault(cluster_);
  });
}

void SimulatedReplay::run_warmup(const SecondListener& report_second) {
  start_ns_ = cluster_.get_now_ns();
  sample_counters();
  if (first_burst_operation_ != nullptr)
    run_until_time(first_burst_operation_->time_us - kTrialLeadUs, report_second);
}

void SimulatedReplay::run_trial(uint32_t trial, const SecondListener& report_second) {
  const AdverseCases& adverse = options_.adverse;
  if (trial > 0) random_ = Random(random_.draw_seed() + trial);
  if (adverse.starved_percent > 0) {
    const PacketQueueSettings settings{options_.profile.clients.front().packets.packet_ns,
                                       adverse.starved_percent, 10 * kMillisecond};
    client_machines_.front()->apply_settings(settings, random_, cluster_.get_now_ns());
  }
  if (first_burst_operation_ != nullptr) {
    find_burst_owner([this, trial, &adverse](ServerId owner) {
      burst_owner_ = owner;
      if (adverse.has_slow_owner) {
        const auto slowest = std::ranges::max_element(
            server_kinds_, {}, [](const MachineKind& kind) { return kind.packets.stall_percent; });
        swap_server_kinds(owner, slowest - server_kinds_.begin());
      } else if (trial > 0) {
        swap_server_kinds(owner, random_.draw_index(options_.server_count));
      }
      if (!adverse.owner_fault) return;
      const int64_t delay_ms =
          (first_burst_operation_->time_us - get_time_us()) / 1000 + adverse.owner_fault_ms;
      schedule_fault("owner", std::max<int64_t>(delay_ms, 0),
                     [this, owner](auto&) { inject_owner_fault(owner); });
    });
  }
  run_until_time(INT64_MAX, report_second);
  wait_for_replies();
}

void SimulatedReplay::inject_owner_fault(ServerId owner) {
  const std::map<ServerId, std::string>& racks = cluster_.get_options().failure_domains;
  for (ServerId server = 0; server < options_.server_count; ++server) {
    if (server == owner || (options_.adverse.has_rack_fault && racks.at(server) == racks.at(owner)))
      inject_server_fault(cluster_, server, *options_.adverse.owner_fault);
  }
}

void SimulatedReplay::find_burst_owner(const std::function<void(ServerId)>& handle_owner) {
  std::string routing_key;
  LocationCache().predict_routing_key(make_trace_request(*first_burst_operation_), routing_key);
  for (ShardId shard = 0, count = cluster_.get_shard_count(); shard < count; ++shard) {
    cluster_.get_client().submit_admin_request(
        shard, GetShardStatus{}, [=, this](AdminReply reply) {
          const auto* status = std::get_if<ShardStatus>(&reply);
          const auto has_routing_key = [&](const RangeRow& row) {
            return row.range.contains_key(routing_key);
          };
          if (status != nullptr && !burst_owner_ &&
              absl::c_any_of(status->owned_rows, has_routing_key))
            handle_owner(cluster_.get_cluster_map().shards[shard].primary);
        });
  }
}

void SimulatedReplay::run_until_time(int64_t end_us, const SecondListener& report_second) {
  for (; next_index_ < trace_.operations.size(); ++next_index_) {
    const TraceOperation& operation = trace_.operations[next_index_];
    if (operation.time_us > options_.max_seconds * 1e6) return;
    if (operation.time_us >= end_us) break;
    cluster_.run_for(start_ns_ + operation.time_us * kMicrosecond - cluster_.get_now_ns());
    if (operation.time_us / 1'000'000 > second_) report_second(second_++);
    ++outstanding_count_;
    auto& queue = queues_[operation.client];
    queue.push_back(&operation);
    if (queue.size() == 1) submit_request(operation, operation.time_us);
  }
  if (end_us != INT64_MAX && end_us > get_time_us())
    cluster_.run_for((end_us - get_time_us()) * kMicrosecond);
}

void SimulatedReplay::submit_request(const TraceOperation& operation, int64_t start_us,
                                     uint64_t cookie) {
  Request request = make_trace_request(operation);
  request.cookie = cookie;
  const auto handle_response = [this, &operation, start_us](const Response& response) {
    if (response.next_cookie != 0) return submit_request(operation, start_us, response.next_cookie);
    finish_operation(operation, start_us, response.error);
  };
  cluster_.get_client(1 + operation.client % options_.process_count)
      .submit_request(std::move(request), handle_response,
                      operation.client / options_.process_count);
}

void SimulatedReplay::finish_operation(const TraceOperation& operation, int64_t start_us,
                                       int result) {
  require_result(trace_.is_expected(operation, result), operation.path, result);
  const int64_t end_us = get_time_us();
  const auto index = static_cast<uint64_t>(&operation - trace_.operations.data());
  recorder_.record_row({index, start_us, end_us, result});
  if (operation.tag_index != kBackgroundTagIndex) {
    burst_call_times_[operation.call].add_value(end_us - start_us);
  }
  if (is_write(operation.call) && !writes_by_fault_.empty()) {
    writes_by_fault_.back().second.add_value(end_us - operation.time_us);
  }
  if (is_write(operation.call) && first_burst_operation_ != nullptr &&
      &operation >= first_burst_operation_) {
    record_burst_write(operation, end_us);
  }
  --outstanding_count_;
  ++finished_count_;
  auto& queue = queues_[operation.client];
  queue.erase(queue.begin());
  if (!queue.empty()) submit_request(*queue.front(), end_us);
}

void SimulatedReplay::record_burst_write(const TraceOperation& operation, int64_t end_us) {
  const uint32_t machine = get_client_machine(operation);
  if (machine == 0 && options_.adverse.starved_percent > 0) return;
  writes_from_first_burst_.add_value(end_us - operation.time_us);
  if (operation.tag_index == kBackgroundTagIndex) return;
  first_reply_us_.try_emplace(machine, end_us - first_burst_operation_->time_us);
  const auto burst = std::ranges::find(recorder_.get_summary().bursts,
                                       trace_.tags[operation.tag_index], &BurstSummary::tag);
  if (operation.time_us < burst->begin_us + kOnsetUs)
    onset_writes_[operation.tag_index].add_value(end_us - operation.time_us);
}

void SimulatedReplay::sample_counters() {
  std::map<std::string, uint64_t> totals = {{"operations", finished_count_}};
  for (uint32_t index = 1; index <= options_.process_count; ++index) {
    totals["forwards"] += cluster_.get_client(index).get_counters().forward_count;
  }
  for (ServerId server = 0; server < options_.server_count; ++server) {
    SimulatedHost& host = cluster_.get_host(make_server_node(server));
    if (server < server_kinds_.size())
      totals["packets"] += host.get_network().get_packet_queue().get_packet_count();
    totals["loop_us"] += host.get_busy_ns() / kMicrosecond;
  }
  for (const auto& [name, total] : totals) {
    SampledCounter& counter = counters_[name];
    // A crash resets a host's busy time.
    if (get_time_us() > 0) counter.series.push_back(total - std::min(total, counter.total));
    counter.total = total;
  }
  cluster_.get_scheduler().schedule_after(recorder_.get_summary().interval_us * kMicrosecond,
                                          [this] { sample_counters(); });
}

Report SimulatedReplay::make_cost_figures(int64_t begin_us, int64_t end_us) const {
  const ClusterLoad load{.interval_us = recorder_.get_summary().interval_us};
  const auto sum_counter = [&](const std::string& name) {
    return load.sum_amounts(counters_.at(name).series, begin_us, end_us);
  };
  Report figures;
  for (const std::string name : {"forwards", "packets", "loop_us"}) {
    figures[name + "_per_op"] = make_ratio(sum_counter(name), sum_counter("operations"));
  }
  return figures;
}

Report SimulatedReplay::make_report(size_t slowest_count) const {
  const ReplaySummary& summary = recorder_.get_summary();
  Report report = make_replay_report(summary, slowest_count);
  report.erase("replayer");
  report["servers"] = make_cost_figures(0, summary.end_us);
  for (Report& row : report["bursts"]) {
    const auto burst =
        std::ranges::find(summary.bursts, row["tag"].get<std::string>(), &BurstSummary::tag);
    row.update(make_cost_figures(burst->begin_us, burst->end_us));
  }
  if (const int64_t end_us = summary.get_first_burst_us(); !report["before_bursts"].empty()) {
    report["before_bursts"].update(
        make_cost_figures(std::max<int64_t>(end_us - kBaselineUs, 0), end_us));
  }
  for (const auto& [call, times] : burst_call_times_) {
    report["burst_call_times"].push_back({{"call", get_call_name(call)},
                                          {"count", times.count},
                                          {"median_ms", make_quantile(times, 500)},
                                          {"p90_ms", make_quantile(times, 900)},
                                          {"p99_ms", make_quantile(times, 990)},
                                          {"longest_ms", make_quantile(times, 1000)}});
  }
  for (const auto& [name, writes] : writes_by_fault_) {
    report["faults"].push_back({{"fault", name},
                                {"median_write_ms", make_quantile(writes, 500)},
                                {"write_p999_ms", make_quantile(writes, 999)},
                                {"longest_write_ms", make_quantile(writes, 1000)}});
  }
  return report;
}

Report SimulatedReplay::make_trial_row() const {
  const Report report = make_report(0);
  const Report& worst = report["worst_burst"];
  if (worst.empty()) throw SimulationFailure("a trial requires a burst with a write");
  Report onset;
  for (const auto& [tag, writes] : onset_writes_)
    onset = std::max(onset, make_quantile(writes, 999));
  std::vector<int64_t> first_replies_us;
  for (const auto& [machine, time_us] : first_reply_us_) first_replies_us.push_back(time_us);
  const Report costs = make_cost_figures(first_burst_operation_->time_us, get_time_us());
  Report row = {{"onset_p999_ms", onset},
                {"longest_write_ms", make_quantile(writes_from_first_burst_, 1000)},
                {"first_reply_ms", make_ratio(compute_median(first_replies_us), 1e3)},
                {"relief_ms", worst["relative_relief_ms"]},
                {"median_write_ms", worst["median_write_ms"]},
                {"background_p999_ms", worst["background_p999_ms"]},
                {"forwards_per_op", costs["forwards_per_op"]},
                {"packets_per_op", costs["packets_per_op"]}};
  if (options_.adverse.starved_percent > 0)
    row["longest_with_starved_ms"] = report["run"]["longest_write_ms"];
  return row;
}

}  // namespace canopy::simulation
