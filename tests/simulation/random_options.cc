#include "simulation/random_options.h"

namespace canopy::simulation {
namespace {

class SettingRandomizer {
 public:
  SettingRandomizer(Random& random, std::string& description)
      : random_(random),
        description_(description),
        changed_percent_(random.draw_element({15, 40, 70})) {}

  // Leaves `setting` as it is, or assigns one of `values`.
  template <typename T>
  void vary_setting(std::string_view name, T& setting,
                    std::initializer_list<std::type_identity_t<T>> values) {
    if (!random_.draw_percent(changed_percent_)) return;
    setting = random_.draw_element(values);
    description_ += fmt::format("{}={} ", name, setting);
  }

 private:
  Random& random_;
  std::string& description_;
  uint32_t changed_percent_;
};

#define VARY_SETTING(setting, ...) randomizer.vary_setting(#setting, setting, {__VA_ARGS__})

void vary_shard_settings(SettingRandomizer& randomizer, ShardSettings& shard) {
  VARY_SETTING(shard.migration.handoff_record_count, 1, 1, 2, 8);
  VARY_SETTING(shard.migration.handoff_window_bytes, 1, 1, 500);
  VARY_SETTING(shard.migration.retry_scan_record_count, 1, 10);
  VARY_SETTING(shard.transaction.grant_cache_capacity, 1, 2, 8);
  VARY_SETTING(shard.transaction.optimistic_read_count, 1);
  VARY_SETTING(shard.retransmit_interval_ns, 2 * kMillisecond, 300 * kMillisecond);
  VARY_SETTING(shard.transaction.revocation_timeout_ns, kMillisecond, 10 * kMillisecond);
  VARY_SETTING(shard.transaction.retry_retention_ns, 500 * kMillisecond, 3 * kSecond);
  VARY_SETTING(shard.file_system.forwarding_retention_ns, 20 * kMillisecond, kSecond);
}

void vary_balancer_settings(SettingRandomizer& randomizer, BalancerSettings& balancer) {
  VARY_SETTING(balancer.is_enabled, false, true);
  balancer.sample_stride = 1;
  balancer.short_window_access_count = 16;
  VARY_SETTING(balancer.min_hot_rate, 20, 100);
  VARY_SETTING(balancer.burst_write_count, 2, 4);
  VARY_SETTING(balancer.small_record_count, 1, 4);
  VARY_SETTING(balancer.hot_ratio, 1.2);
  VARY_SETTING(balancer.long_window_ns, 10 * kMillisecond);
  VARY_SETTING(balancer.operator_hold_ns, kMillisecond, 100 * kMillisecond);
  VARY_SETTING(balancer.max_range_record_count, 8, 32);
  VARY_SETTING(balancer.merge_row_count, 1);
  balancer.merge_hold_ns = 50 * kMillisecond;
}

void vary_replication_settings(SettingRandomizer& randomizer, ReplicationSettings& replication) {
  VARY_SETTING(replication.heartbeat_interval_ns, 30 * kMillisecond);
  replication.failure_timeout_ns = 4 * replication.heartbeat_interval_ns;
  VARY_SETTING(replication.confirmation_timeout_ns, 50 * kMicrosecond);
  VARY_SETTING(replication.handover_delay_ns, kMillisecond, 30 * kMillisecond);
  VARY_SETTING(replication.window_bytes, 100, 4000);
  VARY_SETTING(replication.retained_log_bytes, 100, 4000);
  VARY_SETTING(replication.slice_bytes, 100, 1000);
  VARY_SETTING(replication.fragment_bytes, 200, 5000);
  // A deferred task runs only when it is awaited, as on the slowest possible thread.
  replication.make_apply_task_starter = [](ShardId) {
    return [](std::function<void()> task) {
      return std::async(std::launch::deferred, std::move(task));
    };
  };
  replication.min_apply_task_bytes = 300;
}

void vary_server_settings(SettingRandomizer& randomizer, ServerSettings& server) {
  vary_shard_settings(randomizer, server.shard);
  vary_balancer_settings(randomizer, server.balancer);
  vary_replication_settings(randomizer, server.replication);
  VARY_SETTING(server.log.checkpoint_log_bytes, 1, 64 << 10, 512 << 10);
  VARY_SETTING(server.log.checkpoint_slice_bytes, 100, 1000);
  VARY_SETTING(server.log.segment_bytes, 16 << 10, 64 << 10);
  VARY_SETTING(server.work.turn_bytes, 1, 500, 4000);
  VARY_SETTING(server.work.uncommitted_bytes, 1, 4000);
  server.shard.migration.handoff_table_bytes =
      std::min<uint64_t>(server.shard.migration.handoff_table_bytes, server.work.turn_bytes);
  VARY_SETTING(server.link_timeout_ns, 2 * kMillisecond);
  VARY_SETTING(server.hold_timeout_ns, kMillisecond);
  VARY_SETTING(server.max_pending_bytes, 500);
  VARY_SETTING(server.shard.transaction.max_client_waiting_bytes, 3000);
  VARY_SETTING(server.shard.transaction.max_outbox_bytes, 300);
}

void vary_environment(SettingRandomizer& randomizer, ClusterOptions& options) {
  VARY_SETTING(options.network.maximum_delay_ns, 500 * kMicrosecond, 2 * kMillisecond);
  VARY_SETTING(options.network.spike_permille, 2, 20);
  VARY_SETTING(options.network.socket_buffer_size, 0, 1000);
  VARY_SETTING(options.network.connection_timeout_ns, 200 * kMillisecond, kSecond);
  VARY_SETTING(options.etcd.maximum_delay_ns, 20 * kMillisecond);
  VARY_SETTING(options.server_cpu.message_ns, 10 * kMicrosecond, 150 * kMicrosecond);
  VARY_SETTING(options.server_cpu.max_input_count, 1, 3);
}

}  // namespace

ClusterOptions draw_cluster_options(Random& random, std::string& description) {
  ClusterOptions options;
  options.seed = random.draw_seed();
  options.server_count = random.draw_element({1, 2, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6, 7});
  options.controller_count = random.draw_element({1, 2, 3});
  description += fmt::format("server_count={} controller_count={} ", options.server_count,
                             options.controller_count);
  SettingRandomizer randomizer(random, description);
  vary_server_settings(randomizer, options.server);
  vary_environment(randomizer, options);
  VARY_SETTING(options.controller.takeover_delay_ns, 100 * kMicrosecond);
  VARY_SETTING(options.controller.replacement_delay_ns, 10 * kMillisecond, 300 * kMillisecond);
  VARY_SETTING(options.controller.slow_backoff_ns, 100 * kMillisecond, 2 * kSecond);
  options.server.replication.relays_reads = options.seed % 4 != 0;
  options.server.replication.relays_reads_under_load = options.seed % 4 != 1;
  description += fmt::format("relays_reads={} ", options.server.replication.relays_reads);
  if (options.seed % 3 == 0) {
    options.server.shard.transaction.direct_reply_interval_ns = 100 * kSecond;
    description += "direct_reply_interval_ns=100s ";
  }
  if (options.seed % 5 < 2) {
    MigrationSettings& migration = options.server.shard.migration;
    migration.min_deferred_record_count = 1;
    migration.deferred_delay_ns = std::array{0, 20, 500}[options.seed / 60 % 3] * kMillisecond;
    migration.defers_all_moves = true;
    description +=
        fmt::format("defers_all_moves=true deferred_delay_ns={} ", migration.deferred_delay_ns);
  }
  return options;
}

}  // namespace canopy::simulation
