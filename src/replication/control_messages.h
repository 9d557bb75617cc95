// The messages between servers and controllers. After MessageType::kControl, a server sends a
// ServerReport and a controller sends a ControllerMessage.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "model/capacity.h"
#include "model/map_update.h"
#include "storage/log_store.h"

namespace canopy {

// See ShardEntry::data_directory_id.
struct SessionSummary {
  uint64_t data_directory_id = 0;

  bool operator==(const SessionSummary&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(SessionSummary, data_directory_id)

struct ReplicaReport {
  ShardId shard = 0;
  Epoch epoch = 0;             // 0 until the server is registered.
  uint64_t entry_version = 0;  // The last ShardEntry::changed_version that the replica has seen.
  bool is_eligible = false;
  bool is_intact = false;
  // Set only while `epoch` is 0 or the shard seems not to serve, so that writes change no report.
  LogPosition last;

  // From a backup.
  bool suspects_primary = false;
  // From a candidate: a member with a more recent log that cannot send the difference.
  std::optional<ServerId> successor;
  // From a primary.
  bool is_marker_durable = false;  // On a majority of the voters.
  bool is_serving = false;
  std::vector<ServerId> ready_backups;  // Eligible, and have kept up for `handover_delay_ns`.
  std::vector<ServerId> silent_backups;
  // From a backup: a busy primary has been silent for longer than its link's gaps explain.
  bool is_primary_overdue = false;
  // From a primary: the shard has an unfinished repair, although its entry is not frozen.
  bool needs_freeze = false;
  // From a primary: joining servers, present or recent, whose catch-up has made no progress, or
  // that have caught up but received no vote.
  std::vector<ServerId> stalled_servers;
  // From a primary that executes requests, if the cluster map has other values.
  std::optional<SessionSummary> sessions;
  bool has_conflict = false;     // From a primary: see kConflictKey.
  bool needs_admission = false;  // From a candidate: it has fenced a cold quorum.
  LoggedMembers logged_members;  // Empty while its last change is not durable.
  bool is_in_burst = false;      // From a primary that has recently exported or imported a burst.
  bool has_state_transfer = false;  // From a backup that is receiving one.

  bool operator==(const ReplicaReport&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(ReplicaReport, shard, epoch, entry_version, is_eligible, is_intact, last,
                         suspects_primary, successor, is_marker_durable, is_serving, ready_backups,
                         silent_backups, is_primary_overdue, needs_freeze, stalled_servers,
                         sessions, has_conflict, needs_admission, logged_members, is_in_burst,
                         has_state_transfer)

struct CommitReport {
  ShardId shard = 0;
  LogPosition committed;
  uint64_t namespace_bytes = 0;  // StateStore::get_namespace_bytes.

  bool operator==(const CommitReport&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(CommitReport, shard, committed, namespace_bytes)

// The time from a primary's Append to its acknowledgement, over about a second. For the primary
// itself, the time until its own disk has synced an entry.
struct ReplicaLatency {
  ServerId server = 0;
  Nanoseconds latency_ns = 0;
  Nanoseconds min_backup_latency_ns = 0;  // In the same shard.

  bool operator==(const ReplicaLatency&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(ReplicaLatency, server, latency_ns, min_backup_latency_ns)

struct ServerLoad {
  uint64_t input_rate = 0;    // Client requests and messages of other shards, per second.
  uint64_t busy_percent = 0;  // Of the event loop.
  std::vector<ReplicaLatency> replica_latencies;
  ResourceUsage memory;
  ResourceUsage disk;

  bool operator==(const ServerLoad&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(ServerLoad, input_rate, busy_percent, replica_latencies, memory, disk)

// A server's whole state, so any report replaces all earlier ones. Sent to every controller.
struct ServerReport {
  uint64_t cluster_id = 0;
  uint64_t incarnation = 0;
  std::string address;
  std::string failure_domain;
  uint64_t map_version = 0;
  std::vector<ReplicaReport> replicas;
  bool is_registered = false;  // Some map has named `incarnation`.
  CapacityLevel capacity_level = CapacityLevel::kNormal;
  // Of its serving primaries, or before its registration of all replicas. While a shard waits at
  // the cold-start barrier, also those that they have witnessed. A change causes no report.
  std::vector<CommitReport> commits;
  std::vector<uint64_t> revoked_key_ids;  // From its disk. Set only while `map_version` is 0.
  std::optional<ServerLoad> load;         // A change causes no report.
  bool has_used_directory = false;        // LogStore::is_directory_used.
  bool has_damaged_directory = false;     // LogStore::is_directory_damaged.
  uint64_t sequence = 0;                  // Rises with each report of a process.
  uint32_t core_count = 0;                // On which the process may run.

  bool operator==(const ServerReport&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(ServerReport, cluster_id, incarnation, address, failure_domain,
                         map_version, replicas, is_registered, capacity_level, commits,
                         revoked_key_ids, load, has_used_directory, has_damaged_directory, sequence,
                         core_count)

// A controller that does not hear `server` asks another server, the witness, to fetch its report.
struct ReportRequest {
  uint32_t controller = 0;
  ServerId server = 0;
  Nanoseconds timeout_ns =
      0;                     // Of the witness. The controller repeats the request after twice this.
  uint64_t map_version = 0;  // Of the witness.

  // Keeps a malformed value from overflowing a deadline.
  Nanoseconds get_bounded_timeout_ns() const {
    return std::clamp<Nanoseconds>(timeout_ns, 0, 3600 * kSecond);
  }
};
CANOPY_EXTENSIBLE_FIELDS(ReportRequest, controller, server, timeout_ns, map_version)

struct RelayedReport {
  uint32_t controller = 0;
  ServerId server = 0;
  std::optional<ServerReport> report;  // Absent if the witness does not reach `server` either.
};
CANOPY_EXTENSIBLE_FIELDS(RelayedReport, controller, server, report)

// Why the controller does not make a change that the server waits for, and what to do.
struct ChangeRefusal {
  std::string cause;
  // This process must exit, because its id belongs to a running server.
  std::optional<uint64_t> refused_incarnation;
};
CANOPY_EXTENSIBLE_FIELDS(ChangeRefusal, cause, refused_incarnation)

using ControllerMessage = NumberedVariant<Alternative<0, MapUpdate>, Alternative<1, ChangeRefusal>>;

}  // namespace canopy
