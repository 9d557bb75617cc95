#include "cli/cluster/readiness.h"

#include <fmt/core.h>

#include "cli/command.h"
#include "cli/report_output.h"
#include "client/admin/cluster_health.h"
#include "client/client_runtime.h"

namespace canopy {
namespace {

constexpr Nanoseconds kServingTimeoutNs = 300 * kSecond;
constexpr Nanoseconds kRedundancyTimeoutNs = 30 * kSecond;
constexpr Nanoseconds kCreationAttemptTimeoutNs = 5 * kSecond;
constexpr Nanoseconds kPollIntervalNs = 20 * kMillisecond;

// Returns the most severe finding, if there is any.
std::optional<HealthFinding> check_health(BlockingClient& client, bool is_new) {
  const ClusterMap& map = client.get_core().get_cluster_map();
  if (map.version == 0) {
    return {{Health::kUnavailable, is_new ? "there is no cluster map yet"
                                          : "there is no cluster map; if etcd has lost it, see "
                                            "`canopy controller rebuild-map`"}};
  }
  const auto statuses = client.fetch_server_statuses(kSecond);
  // A slow server is a current backup, and its backoff outlasts kRedundancyTimeoutNs.
  ClusterMap unmarked_map = map;
  for (ServerEntry& entry : unmarked_map.servers) entry.is_slow = false;
  auto findings = assess_health(unmarked_map, statuses);
  // The restore can continue only after the start.
  std::erase_if(findings, [](const HealthFinding& finding) {
    return finding.cause == kUnfinishedRestoreCause;
  });
  if (!findings.empty()) return findings[0];
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ServerId server = map.shards[shard].preferred_members.front();
    if (map.shards[shard].primary == server || map.servers[server].is_slow) continue;
    return {
        {Health::kDegraded, fmt::format("server {} has not taken shard {} back", server, shard)}};
  }
  return std::nullopt;
}

}  // namespace

void wait_until_serving(const ClusterLayout& layout) {
  const auto configuration = load_client_configuration(layout.get_client_configuration_file());
  ClientRuntime runtime(configuration, TlsContext(configuration.tls));
  runtime.expect_outdated_addresses();  // `cluster up` may have assigned new ports.
  BlockingClient client(runtime.get_core(), runtime.get_clock(),
                        std::bind_front(&ClientRuntime::run_until, &runtime));
  const std::vector<Daemon> daemons = layout.get_all_daemons();
  ProgressLine progress;
  Nanoseconds deadline_ns = client.get_monotonic_ns() + kServingTimeoutNs;
  bool is_new = exists(layout.get_creation_marker());
  // Unlike call_controller, this loop notices a process that has exited.
  ControllerCaller& caller = client.get_core().get_controller_caller();
  Nanoseconds attempt_deadline_ns = 0;
  while (true) {
    if (is_new && client.get_core().get_cluster_map().version != 0) {
      std::filesystem::remove(layout.get_creation_marker());
      is_new = false;
    } else if (is_new &&
               (!caller.is_pending() || client.get_monotonic_ns() >= attempt_deadline_ns)) {
      caller.start_attempt(CreateCluster{layout.shards_per_server});
      attempt_deadline_ns = client.get_monotonic_ns() + kCreationAttemptTimeoutNs;
    }
    const std::optional<HealthFinding> finding = check_health(client, is_new);
    for (const Daemon& daemon : daemons) daemon.check_running();
    if (!finding) return;

    const Nanoseconds now_ns = client.get_monotonic_ns();
    const bool is_serving = finding->severity != Health::kUnavailable;
    if (is_serving) deadline_ns = std::min(deadline_ns, now_ns + kRedundancyTimeoutNs);
    if (now_ns >= deadline_ns) {
      progress.erase_line();
      if (is_serving) return fmt::print(stderr, "all shards serve, but {}\n", finding->cause);
      throw CommandError(
          ExitCode::kUnavailable,
          fmt::format("timed out: {}; see {}/*/log", finding->cause, layout.directory.string()));
    }
    progress.show_progress("waiting: " + finding->cause);
    runtime.run_until([] { return false; }, now_ns + kPollIntervalNs);
  }
}

}  // namespace canopy
