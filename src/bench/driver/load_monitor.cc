#include "bench/driver/load_monitor.h"

namespace canopy {
namespace {

constexpr Nanoseconds kBaselineLeadTimeNs = 20 * kMillisecond;
constexpr Nanoseconds kSampleTimeoutNs = kSecond;
constexpr int64_t kIntervalsPerLiveRow = 5;
// Bounds the sampling traffic of a large cluster, which all passes through one process.
constexpr size_t kServersPerInterval = 32;

template <typename Status>
struct SampledSource {
  std::optional<Status> status;  // The latest reply.
  int64_t time_us = 0;           // When it arrived.
  bool is_awaited = false;
};

class LoadSampler {
 public:
  LoadSampler(BenchClient& client, const MonitorOptions& options)
      : client_(client),
        core_(client.get_runtime().get_core()),
        start_ns_(options.start_ns),
        shards_(core_.get_cluster_map().shards.size()),
        servers_(core_.get_cluster_map().servers.size()),
        load_{.interval_us = options.interval_us} {
    load_.server_operations.resize(servers_.size());
  }

  const ClusterLoad& get_load() const { return load_; }
  bool is_idle() const { return awaited_count_ == 0; }

  // Samples the next group of at most kServersPerInterval servers and as many shards.
  void request_next_samples() {
    const size_t group_count = (servers_.size() + kServersPerInterval - 1) / kServersPerInterval;
    request_samples(next_group_index_++ % group_count, group_count);
  }

  // Skips a source that has not answered the previous request.
  void request_samples(size_t first_id = 0, size_t stride = 1) {
    for (ShardId shard = first_id; shard < shards_.size(); shard += stride) {
      if (!begin_request(shards_[shard])) continue;
      core_.submit_admin_request(shard, GetShardStatus{}, [this, shard](AdminReply reply) {
        end_request(shards_[shard]);
        if (auto* status = std::get_if<ShardStatus>(&reply)) add_shard_sample(shard, *status);
      });
    }
    for (ServerId server = first_id; server < servers_.size(); server += stride) {
      if (!begin_request(servers_[server])) continue;
      core_.fetch_server_status(server, kSampleTimeoutNs, [this, server](auto status) {
        end_request(servers_[server]);
        if (status) add_server_sample(server, *status);
      });
    }
  }

 private:
  int64_t get_time_us() const { return (client_.get_monotonic_ns() - start_ns_) / kMicrosecond; }

  bool begin_request(auto& source) {
    if (std::exchange(source.is_awaited, true)) return false;
    ++awaited_count_;
    return true;
  }

  void end_request(auto& source) {
    source.is_awaited = false;
    --awaited_count_;
  }

  void add_shard_sample(ShardId shard, const ShardStatus& status) {
    const auto previous = std::exchange(shards_[shard], {status, get_time_us()});
    if (!previous.status) return;
    // Counters restart with each epoch.
    const ShardCounters base =
        previous.status->epoch == status.epoch ? previous.status->counters : ShardCounters();
    const auto add_increase = [&](CounterSeries& series, uint64_t ShardCounters::*counter) {
      load_.add_amount(series, previous.time_us, shards_[shard].time_us,
                       status.counters.*counter - base.*counter);
    };
    const ServerId primary = core_.get_cluster_map().shards[shard].primary;
    if (primary >= load_.server_operations.size()) load_.server_operations.resize(primary + 1);
    add_increase(load_.server_operations[primary], &ShardCounters::operation_count);
    add_increase(load_.operations, &ShardCounters::operation_count);
    add_increase(load_.cross_shard_operations, &ShardCounters::cross_shard_count);
    add_increase(load_.forwards, &ShardCounters::forward_count);
    add_increase(load_.migrations, &ShardCounters::export_count);
    add_increase(load_.migrated_records, &ShardCounters::exported_record_count);
  }

  void add_server_sample(ServerId server, const ServerStatus& status) {
    const auto previous = std::exchange(servers_[server], {status, get_time_us()});
    if (!previous.status) return;
    const bool has_restarted =
        status.cpu_ns < previous.status->cpu_ns || status.sync_count < previous.status->sync_count;
    const ServerStatus base = has_restarted ? ServerStatus() : *previous.status;
    const int64_t time_us = servers_[server].time_us;
    load_.add_amount(load_.cpu_ns, previous.time_us, time_us, status.cpu_ns - base.cpu_ns);
    load_.add_amount(load_.syncs, previous.time_us, time_us, status.sync_count - base.sync_count);
  }

  BenchClient& client_;
  ClientCore& core_;
  Nanoseconds start_ns_;
  std::vector<SampledSource<ShardStatus>> shards_;
  std::vector<SampledSource<ServerStatus>> servers_;
  size_t awaited_count_ = 0;
  size_t next_group_index_ = 0;
  ClusterLoad load_;
};

void print_live_header(const ClusterLoad& load) {
  std::string line = "  time";
  for (size_t server = 0; server < load.server_operations.size(); ++server) {
    line += fmt::format("{:>8}", fmt::format("s{}", server));
  }
  fmt::print(stderr, "operations per second on each server:\n{}  records moved\n", line);
}

void print_live_row(const ClusterLoad& load, int64_t begin_us, int64_t end_us) {
  std::string line = fmt::format("{:6.2f}", end_us / 1e6);
  for (const CounterSeries& series : load.server_operations) {
    const uint64_t count = load.sum_amounts(series, begin_us, end_us);
    line += fmt::format("{:8}", count * 1'000'000 / (end_us - begin_us));
  }
  const uint64_t moved_count = load.sum_amounts(load.migrated_records, begin_us, end_us);
  if (moved_count > 0) line += fmt::format("{:15}", moved_count);
  fmt::print(stderr, "{}\n", line);
}

}  // namespace

ClusterLoad monitor_load(BenchClient& client, Worker& worker, const MonitorOptions& options) {
  worker.mark_finished();
  LoadSampler sampler(client, options);
  const ClusterLoad& load = sampler.get_load();
  client.wait_until_time(options.start_ns - kBaselineLeadTimeNs);
  sampler.request_samples();
  client.wait_until_time(options.start_ns);
  options.on_start();
  if (options.is_live) print_live_header(load);
  const int64_t row_us = kIntervalsPerLiveRow * options.interval_us;
  for (int64_t time_us = 0; !worker.are_all_finished(); time_us += options.interval_us) {
    client.wait_until_time(options.start_ns + (time_us + options.interval_us) * kMicrosecond);
    sampler.request_next_samples();
    // Lags by a row, so that the replies of a busy server are included.
    if (options.is_live && time_us >= 2 * row_us && time_us % row_us == 0) {
      print_live_row(load, time_us - 2 * row_us, time_us - row_us);
    }
  }
  sampler.request_samples();
  client.get_runtime().run_until([&] { return sampler.is_idle(); },
                                 client.get_monotonic_ns() + kSampleTimeoutNs);
  return load.operations.empty() ? ClusterLoad() : load;
}

}  // namespace canopy
