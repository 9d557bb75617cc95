#include "cli/quota_monitor_thread.h"

#include <spdlog/spdlog.h>

#include "client/client_runtime.h"
#include "client/quota_monitor.h"

namespace canopy {
namespace {

constexpr Nanoseconds kRegistryCheckIntervalNs = kSecond;

bool is_registry_primary(const Server& server, ServerId id) {
  const std::vector<ShardEntry>& shards = server.get_cluster_map().shards;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].primary != id) continue;
    const StateStore* state = server.find_replica_state(shard);
    if (state != nullptr && state->find_value(Table::kInode, make_quota_registry_key()))
      return true;
  }
  return false;
}

}  // namespace

QuotaMonitorThread::~QuotaMonitorThread() {
  stop_.set_value();
  thread_.join();
}

bool QuotaMonitorThread::wait_for_stop(Nanoseconds timeout_ns) const {
  return stopped_.wait_for(std::chrono::nanoseconds(timeout_ns)) == std::future_status::ready;
}

void QuotaMonitorThread::request_registry_check() {
  loop_.post([this] { has_registry_ = is_registry_primary(server_, configuration_.id); });
}

void QuotaMonitorThread::run_monitor() {
  ClientConfiguration addresses{configuration_.tls, configuration_.controllers};
  addresses.servers.resize(configuration_.id);
  addresses.servers.push_back(configuration_.address);
  ClientRuntime runtime(addresses, tls_context_);
  BlockingClient client(runtime.get_core(), runtime.get_clock(),
                        std::bind_front(&ClientRuntime::run_until, &runtime));
  QuotaMonitor monitor(client);
  for (Nanoseconds check_ns = 0; has_registry_ && !wait_for_stop(0); monitor.run_step()) {
    if (client.get_monotonic_ns() < check_ns) continue;
    check_ns = client.get_monotonic_ns() + kRegistryCheckIntervalNs;
    request_registry_check();
  }
}

void QuotaMonitorThread::run_thread() {
  pthread_setname_np(pthread_self(), "quota-monitor");
  for (; !wait_for_stop(kRegistryCheckIntervalNs); request_registry_check()) {
    if (!has_registry_) continue;
    spdlog::info("this server now scans the trees that have a quota");
    try {
      run_monitor();
    } catch (const std::runtime_error& error) {
      spdlog::warn("the quota monitor restarts: {}", error.what());
    }
  }
}

}  // namespace canopy
