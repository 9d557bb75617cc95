// What one server process reports about itself and its replicas. Needs an administrator key.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/capacity.h"
#include "model/duration_histogram.h"

namespace canopy {

struct ServerStatusRequest {
  bool requests_sync = false;  // The server syncs its log soon, even if it is idle.
};
CANOPY_EXTENSIBLE_FIELDS(ServerStatusRequest, requests_sync)

enum class ReplicaState : uint8_t {
  kCatchingUp = 0,  // A backup that has not caught up since its start, or is receiving a state.
  kBackup = 1,      // A backup that can take over.
  kRecovering = 2,  // A primary that does not serve yet, or has lost its majority.
  kServing = 3,
};

// StateStore::get_namespace_digest after each of some consecutive, committed log entries.
struct DigestHistory {
  uint64_t first_index = 0;
  std::vector<uint64_t> digests;
};
CANOPY_EXTENSIBLE_FIELDS(DigestHistory, first_index, digests)

struct ReplicaStatus {
  ShardId shard = 0;
  ReplicaState state = ReplicaState::kCatchingUp;
  Epoch epoch = 0;
  uint64_t applied_index = 0;
  uint64_t committed_index = 0;
  uint64_t namespace_digest = 0;  // StateStore::get_namespace_digest at `applied_index`.
  uint64_t entry_count = 0;
  std::string problem;             // Why the replica cannot make progress and what to do, or empty.
  DigestHistory executed_digests;  // Of the last entries that the replica executed as primary.
  // What a primary enforces. It lags behind the levels that the members measure.
  CapacityLevel capacity_level = CapacityLevel::kNormal;
  bool has_unfinished_restore = false;    // From a primary. Every operation fails with EBUSY.
  std::vector<ServerId> lagging_backups;  // From a primary. See BackupLink::is_lagging.
};
CANOPY_EXTENSIBLE_FIELDS(ReplicaStatus, shard, state, epoch, applied_index, committed_index,
                         namespace_digest, entry_count, problem, executed_digests, capacity_level,
                         has_unfinished_restore, lagging_backups)

// The server does not reach `peer` directly, and sends through `relay`.
struct BrokenLink {
  ServerId peer = 0;
  ServerId relay = 0;
};
CANOPY_EXTENSIBLE_FIELDS(BrokenLink, peer, relay)

// A controller answers with one too, in which it sets only `problem`, `map_version` and
// `dashboard_address`.
struct ServerStatus {
  std::vector<ReplicaStatus> replicas;
  Nanoseconds busy_ns = 0;  // Clock::get_busy_ns.
  Nanoseconds cpu_ns = 0;   // User and system time of all threads.
  uint64_t resident_bytes = 0;
  uint64_t log_bytes = 0;  // On disk.
  uint64_t sync_count = 0;
  DurationHistogram commit_latency;  // Of each reply, from its creation to its release.
  std::string problem;  // What blocks its registration or a failover and what to do, or empty.
  Capacity capacity;
  uint64_t map_version = 0;
  Nanoseconds clock_offset_ns = 0;       // Of its wall clock from the median that it uses instead.
  bool has_unsaved_revocations = false;  // Some of those in its map are not on its disk yet.
  uint64_t max_entry_bytes = 0;   // Of the log entries that the present replicas have executed.
  std::string dashboard_address;  // Of a controller that serves the dashboard.
  std::vector<BrokenLink> broken_links;
  uint64_t relayed_client_count = 0;          // Clients that reach it only through another server.
  std::optional<ServerId> request_relay;      // Through which the request for this status came.
  bool is_sync_requested = false;             // `sync_count` will rise unless the disk hangs.
  std::vector<uint32_t> relayed_controllers;  // Those that hear it only through other servers.
};
CANOPY_EXTENSIBLE_FIELDS(ServerStatus, replicas, busy_ns, cpu_ns, resident_bytes, log_bytes,
                         sync_count, commit_latency, problem, capacity, map_version,
                         clock_offset_ns, has_unsaved_revocations, max_entry_bytes,
                         dashboard_address, broken_links, relayed_client_count, request_relay,
                         is_sync_requested, relayed_controllers)

}  // namespace canopy
