// Measures the sessions of many idle mounts, and their locks on one file, in simulated time. See
// docs/testing.md.
#include <CLI/CLI.hpp>

#include "bench/report/report.h"
#include "model/mount_messages.h"
#include "simulation/machine_profile.h"
#include "simulation/simulated_cluster.h"

namespace canopy::simulation {
namespace {

constexpr uint64_t kTimeoutMs = 30'000;
constexpr Nanoseconds kRenewalIntervalNs = kTimeoutMs * kMillisecond / 8;

struct Arguments {
  uint32_t server_count = 16;
  uint32_t mount_count = 20'000;
  bool has_one_partition = false;
};

ClusterOptions make_options(const Arguments& arguments) {
  const MachineProfile& profile = list_machine_profiles().at("data-center");
  return {.server_count = arguments.server_count,
          .records_history = false,
          .server_cpu = profile.server_cpu,
          .network = profile.network};
}

// Each mount is a client host that makes only the calls of its session.
class MountFleet {
 public:
  explicit MountFleet(const Arguments& arguments)
      : cluster_(make_options(arguments)), mounts_(arguments.mount_count) {
    for (size_t index = 0; index < mounts_.size(); ++index) {
      // Only a call with the session 0 is redirected.
      mounts_[index].session = arguments.has_one_partition ? get_partition_base(1) - 1 : 0;
      cluster_.get_scheduler().schedule_after(
          kRenewalIntervalNs * index / mounts_.size(), [this, &mount = mounts_[index]] {
            mount.client = &cluster_.add_client();
            mount.client->share_range_catalog(cluster_.get_client());
            renew_session(mount);
          });
    }
  }

  Report measure_phases() {
    measure_phase("start", [&] { cluster_.run_for(4 * kRenewalIntervalNs); });
    measure_phase("idle", [&] { cluster_.run_for(2 * kRenewalIntervalNs); });
    cluster_.require_success(make_create("/file"));
    const Handle file =
        cluster_.require_success(make_request(Operation::kRetainHandle, "/file")).handle;
    measure_phase("shared locks", [&] { lock_file(file); });
    measure_phase("kill", [&] {
      cluster_.crash_server(cluster_.get_cluster_map().shards.at(busiest_shard_).primary);
      cluster_.run_for(2 * kRenewalIntervalNs);
    });
    measure_phase("restart of all", [&] {
      const uint32_t server_count = cluster_.get_server_count();
      for (ServerId server = 0; server < server_count; ++server) cluster_.crash_server(server);
      cluster_.run_for(kSecond);
      for (ServerId server = 0; server < server_count; ++server) cluster_.restart_server(server);
      cluster_.run_for(3 * kRenewalIntervalNs);
    });
    return {{"phases", rows_}};
  }

 private:
  struct Mount {
    SimulatedClient* client = nullptr;
    SessionId session = 0;
    bool is_open = false;
  };

  void submit_call(Mount& mount, Handle handle, const MountCall& call,
                   const SimulatedClient::Callback& callback) {
    mount.client->submit_request(
        make_mount_request(std::move(handle), call),
        [this, callback, start_ns = cluster_.get_now_ns()](const Response& response) {
          if (response.error != 0)
            throw SimulationFailure(fmt::format("a call failed with error={}", response.error));
          call_times_.add_value((cluster_.get_now_ns() - start_ns) / kMicrosecond);
          callback(response);
        });
  }

  void renew_session(Mount& mount) {
    const RenewSession call{mount.session, mount.session, kTimeoutMs, /*data_directory_id=*/1};
    submit_call(mount, get_session_table_handle(mount.session), call,
                [&](const Response& response) {
                  const auto status = decode<SessionStatus>(response.value);
                  expired_count_ += mount.is_open && status.session != mount.session;
                  mount.session = status.session;
                  mount.is_open = !status.is_redirect();
                  cluster_.get_scheduler().schedule_after(mount.is_open ? kRenewalIntervalNs : 0,
                                                          [&] { renew_session(mount); });
                });
  }

  // Within one second.
  void lock_file(const Handle& file) {
    for (Mount& mount : mounts_) {
      const FileLock lock{{mount.session, 1}, {LockKind::kFlock, 1}, LockType::kShared};
      submit_call(mount, file, SetFileLock{lock}, [](const Response&) {});
      cluster_.run_for(kSecond / std::ssize(mounts_));
    }
    cluster_.run_for(kSecond);
  }

  std::vector<ShardStatus> fetch_statuses() {
    std::vector<ShardStatus> statuses(cluster_.get_server_count());
    for (ShardId shard = 0; shard < statuses.size(); ++shard)
      statuses[shard] = cluster_.fetch_shard_status(shard);
    return statuses;
  }

  void measure_phase(const std::string& name, const std::function<void()>& run_phase) {
    const std::vector<ShardStatus> before = fetch_statuses();
    const Nanoseconds start_ns = cluster_.get_now_ns();
    const std::clock_t start_ticks = std::clock();
    run_phase();
    const double seconds = static_cast<double>(cluster_.get_now_ns() - start_ns) / kSecond;
    const double cpu_us = 1e6 * static_cast<double>(std::clock() - start_ticks) / CLOCKS_PER_SEC;
    std::vector<uint64_t> counts;
    for (const ShardStatus& status : fetch_statuses()) {
      const ShardStatus& earlier = before[counts.size()];
      counts.push_back(status.counters.mutation_count -
                       (earlier.epoch == status.epoch ? earlier.counters.mutation_count : 0));
    }
    busiest_shard_ = std::ranges::max_element(counts) - counts.begin();
    const LatencyHistogram times = std::exchange(call_times_, {});
    rows_.push_back({{"phase", name},
                     {"calls_per_s", make_ratio(times.count, seconds)},
                     {"busiest_shard_writes_per_s", make_ratio(counts[busiest_shard_], seconds)},
                     {"shards", counts.size() - std::ranges::count(counts, 0)},
                     {"median_ms", make_quantile(times, 500)},
                     {"longest_ms", make_quantile(times, 1000)},
                     {"expired", std::exchange(expired_count_, 0)},
                     {"simulator_us_per_call", make_ratio(cpu_us, times.count)}});
  }

  SimulatedCluster cluster_;
  std::vector<Mount> mounts_;
  LatencyHistogram call_times_;
  uint64_t expired_count_ = 0;
  ShardId busiest_shard_ = 0;
  Report rows_;
};

int run_command(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app("Simulate the sessions of idle mounts");
  app.add_option("--servers", arguments.server_count)->check(CLI::Range(3, 4096));
  app.add_option("--mounts", arguments.mount_count)->check(CLI::PositiveNumber);
  app.add_flag("--one-partition", arguments.has_one_partition, "Keep all sessions in partition 0");
  CLI11_PARSE(app, argument_count, argument_values);
  fmt::print("{}", format_report_text(MountFleet(arguments).measure_phases()));
  return 0;
}

}  // namespace
}  // namespace canopy::simulation

int main(int argument_count, char** arguments) {
  try {
    return canopy::simulation::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
