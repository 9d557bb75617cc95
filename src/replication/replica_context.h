// What the replicas of a process, and the roles of one replica, share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <random>
#include <string>

#include "model/client_messages.h"
#include "model/duration_histogram.h"
#include "replication/detector_clock.h"
#include "replication/messages.h"
#include "replication/replica_store.h"
#include "replication/server_links.h"
#include "replication/settings.h"
#include "runtime/poll_policy.h"

namespace canopy {

struct ProcessContext {
  ServerId server = 0;
  uint64_t incarnation = 0;
  ReplicationSettings settings;
  const Clock& clock;
  Network& network;
  LogStore& log_store;
  EventLogger log_event;
  std::function<void(const ClientRoute&, std::string_view)> send_to_client;
  // Sends nothing unless the direct link to the server is broken.
  std::function<void(ServerId, std::string_view)> send_through_relay;

  DetectorClock detector_clock{clock, settings.heartbeat_interval_ns};
  ReplicationSessionId last_session = std::mt19937_64(incarnation)() >> 1;
  ServerLinks links{settings, clock, network, last_session};
  uint32_t shards_per_server = 1;  // From the cluster map.
  // True in one turn per `heartbeat_interval_ns`.
  bool is_heartbeat_due = false;
  // A ReplicaReport may have changed, and should not wait for the next heartbeat.
  bool is_report_stale = true;
  bool has_concurrent_load = false;   // As Process::has_concurrent_load, after the previous turn.
  bool has_frequent_clients = false;  // See RequestPattern.
  // Whether this turn has a request from the client process that sent all recent ones.
  bool has_lone_request = false;
  PollPolicy poll_policy;  // Of those requests, also as a backup.
  Capacity capacity;       // Measured at each heartbeat. Excludes `duplicate_memory_bytes`.
  // Taken by the second copy of a replica that a state transfer replaces.
  uint64_t duplicate_memory_bytes = 0;
  DurationHistogram commit_latency;  // As in ServerStatus.
  // The sum of the sizes of all messages of ReplicaContext::send_message, by destination.
  absl::flat_hash_map<ServerId, uint64_t> sent_bytes;
  std::string send_buffer;  // Reused, to save an allocation per message.

  bool has_memory_for_state_transfer(uint64_t added_bytes = 0) const {
    Capacity total = capacity;
    total.memory.used_bytes += duplicate_memory_bytes + added_bytes;
    return total.has_memory_for_state_transfer();
  }
  bool should_relay_reads() const {
    return settings.relays_reads &&
           (settings.relays_reads_under_load || !has_concurrent_load || has_frequent_clients);
  }
  // Whether `failure_timeout_ns` has passed since `detector_ns`.
  bool has_timed_out(Nanoseconds detector_ns) {
    return detector_clock.read_ns() - detector_ns >= settings.failure_timeout_ns;
  }
};

struct ReplicaContext {
  ProcessContext& process;
  ShardId shard = 0;
  ReplicaStore store;
  // The promise: the replica ignores earlier epochs. It needs no disk write, because a restarted
  // process takes a newer one from etcd. 0 until then.
  Epoch epoch = 0;
  // ProcessContext::sent_bytes after this replica's last message.
  absl::flat_hash_map<ServerId, uint64_t> last_message_offsets;

  // The view is valid until the next call on any replica of the process.
  std::string_view encode_message(const ReplicationMessage& message);
  void send_message(ServerId destination, const ReplicationMessage& message);
  // Sends a copy of a FenceRequest, or of a FenceReply without an excerpt, around a broken link.
  void relay_fence_message(ServerId destination, const ReplicationMessage& message) const;
  // Whether the transport holds so much for `destination` that a heartbeat would only use memory.
  // False once this replica's own messages have left, so that other replicas cannot starve it.
  bool is_congested(ServerId destination) const;
  // The limit of the committed entries in memory. Does not grow with the state near the memory
  // limit.
  uint64_t get_retained_log_bytes() const;
  void log_event(std::string_view event) const;
};

}  // namespace canopy
