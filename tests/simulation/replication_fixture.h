// Shared by the scripted tests of replication. Shard 0 owns the whole namespace; its preferred
// primary is server 0, and its backups are servers 1 and 2. All times are simulated.
#pragma once

#include <absl/algorithm/container.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "replication/messages.h"
#include "simulation/cluster_checks.h"

namespace canopy::simulation {

// Returns std::nullopt unless `message` is a `Message` of shard 0.
template <typename Message>
std::optional<Message> decode_replication_message(const MessageView& message) {
  Decoder decoder(message.bytes);
  if (decoder.read<MessageType>() != MessageType::kReplication || decoder.read<ShardId>() != 0) {
    return std::nullopt;
  }
  decoder.read<Epoch>();
  const auto decoded = decoder.read<ReplicationMessage>();
  if (!std::holds_alternative<Message>(decoded)) return std::nullopt;
  return std::get<Message>(decoded);
}

class ReplicationFixture : public testing::Test {
 protected:
  ReplicationFixture() { options.server.balancer.is_enabled = false; }

  void start_cluster() { cluster.emplace(options); }

  // Every test ends with all checks, so it must have ended its faults.
  void TearDown() override {
    if (HasFailure()) return;
    stop_writers();
    verify_cluster(*cluster);
  }

  ShardEntry get_entry() const { return cluster->get_cluster_map().shards[0]; }
  ReplicaStatus get_status(ServerId server) {
    return cluster->find_replica_status(server, 0).value();
  }
  uint64_t count_trace_points(std::string_view name) const {
    return cluster->get_trace_point_count(name);
  }
  // Whether `future` is still empty after a time in which any recovery would have finished.
  bool is_blocked(const Future<Response>& future) {
    cluster->run_for(3 * kSecond);
    return !future->has_value();
  }
  Future<Response> start_request(const Request& request) {
    return cluster->get_client().start_request(request);
  }
  Nanoseconds measure_latency_ns(const Request& request) {
    const Nanoseconds start_ns = cluster->get_now_ns();
    cluster->require_success(request);
    return cluster->get_now_ns() - start_ns;
  }

  void wait_until(const std::function<bool()>& condition) {
    if (!cluster->run_until(condition)) throw SimulationFailure("wait_until timed out");
  }
  // Until every shard has its preferred primary and members, all caught up.
  void wait_until_restored() {
    wait_until([&] {
      for (const ShardEntry& entry : cluster->get_cluster_map().shards) {
        if (entry.primary != entry.preferred_members.front() ||
            !absl::c_is_permutation(entry.members, entry.preferred_members)) {
          return false;
        }
      }
      return cluster->is_healthy();
    });
  }

  FilterId hold_messages(MessagePredicate predicate) {
    return cluster->get_network().add_filter(FilterAction::kHold, std::move(predicate));
  }
  void release_messages(FilterId filter) { cluster->get_network().remove_filter(filter); }
  void block_link(ServerId sender, ServerId destination) {
    cluster->get_network().block_link(make_server_node(sender), make_server_node(destination));
  }
  // Until heal_partitions, no controller gets a report of `server`, not even through a witness.
  void block_reports(ServerId server) {
    report_filters_.push_back(
        cluster->get_network().add_filter(FilterAction::kDiscard, [=](const MessageView& message) {
          const MessageType report_type = message.destination.kind == NodeKind::kController
                                              ? MessageType::kControl
                                              : MessageType::kRelayedReport;
          return message.sender == make_server_node(server) &&
                 get_message_type(message) == report_type;
        }));
  }
  void heal_partitions() {
    for (const FilterId filter : std::exchange(report_filters_, {})) release_messages(filter);
    cluster->get_network().heal_partitions();
  }
  // Keeps `server` from receiving entries of shard 0, and nothing else.
  FilterId drop_entries_to(ServerId server, FilterAction action = FilterAction::kDrop) {
    return cluster->get_network().add_filter(action, [=](const MessageView& message) {
      const auto append = decode_replication_message<Append>(message);
      return append && !append->excerpt.entries.empty() &&
             message.destination == make_server_node(server);
    });
  }
  void set_paused(ServerId server, bool is_paused) {
    cluster->get_host(make_server_node(server)).set_paused(is_paused);
  }
  void set_etcd_down(bool is_down) {
    cluster->get_etcd().get_settings().failure_percent = is_down ? 100 : 0;
  }
  void restart_with_disk(ServerId server, const SimulatedDisk::Image& contents) {
    cluster->crash_server(server);
    cluster->get_disk(server).restore_image(contents);
    cluster->restart_server(server);
  }

  void create_files(uint32_t file_count) {
    for (; file_count > 0; --file_count) cluster->require_success(make_next_create());
  }
  // Each writer creates files, one at a time.
  void start_writers(uint32_t writer_count, Nanoseconds pause_ns = 5 * kMillisecond) {
    is_writing_ = true;
    for (; writer_count_ < writer_count; ++writer_count_) run_writer(pause_ns);
    cluster->run_for(20 * kMillisecond);
  }
  // Returns the longest latency since start_writers.
  Nanoseconds stop_writers() {
    is_writing_ = false;
    wait_until([&] { return writer_count_ == 0; });
    return std::exchange(max_latency_ns_, 0);
  }

  ClusterOptions options;
  std::optional<SimulatedCluster> cluster;

 private:
  Request make_next_create() { return make_create(fmt::format("/file-{}", file_count_++)); }

  void run_writer(Nanoseconds pause_ns) {
    if (!is_writing_) {
      --writer_count_;
      return;
    }
    const auto on_response = [=, this, start_ns = cluster->get_now_ns()](const Response& response) {
      EXPECT_EQ(response.error, 0);
      max_latency_ns_ = std::max(max_latency_ns_, cluster->get_now_ns() - start_ns);
      cluster->get_scheduler().schedule_after(pause_ns, [=, this] { run_writer(pause_ns); });
    };
    cluster->get_client().submit_request(make_next_create(), on_response);
  }

  std::vector<FilterId> report_filters_;
  uint32_t file_count_ = 0;
  bool is_writing_ = false;
  uint32_t writer_count_ = 0;
  Nanoseconds max_latency_ns_ = 0;
};

}  // namespace canopy::simulation
