// The cluster map that controllers keep in etcd.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "model/enumerator_name.h"

namespace canopy {

// Set by an administrator.
enum class ServerMode : uint8_t {
  kActive = 0,
  kRestarting = 1,  // Hands its shards over to their backups. Ends when its next process registers.
  kDrained = 2,     // Its replicas move to other servers.
};

inline const char* get_mode_name(ServerMode mode) {
  return get_enumerator_name(mode, {"active", "restarting", "drained"});
}

struct ServerEntry {
  std::string address;  // "host:port".
  std::string failure_domain;
  bool is_up = false;            // The failure detector's opinion.
  uint64_t incarnation = 0;      // Random; chosen by the process when it starts.
  uint64_t changed_version = 0;  // The ClusterMap::version that last changed this entry.
  ServerMode mode = ServerMode::kActive;
  bool is_slow = false;  // Set by a controller. The server hands its shards over to their backups.
  // These two end with the server's next registration. See controller/cold_start_barrier.h.
  bool has_old_disk = false;  // It is a member of a shard whose logs all lack a commit.
  bool is_absent = false;     // An administrator has given up its disk. Ends when it reports.

  bool is_drained() const { return mode == ServerMode::kDrained; }
  bool operator==(const ServerEntry&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(ServerEntry, address, failure_domain, is_up, incarnation, changed_version,
                         mode, is_slow, has_old_disk, is_absent)

// The addition or replacement of one member of a shard.
struct MemberChange {
  std::optional<ServerId> leaving;
  ServerId joining = 0;
  // False while `joining` catches up without a vote. True in the epoch that commits its marker with
  // `joining` in place of `leaving`; that epoch serves once `members` has been changed.
  bool is_voting = false;

  bool operator==(const MemberChange&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(MemberChange, leaving, joining, is_voting)

// The barrier has admitted `epoch`, whose entries follow that of `last_epoch` and `last_index`.
struct ColdStart {
  Epoch epoch = 0;
  Epoch last_epoch = 0;
  uint64_t last_index = 0;

  bool operator==(const ColdStart&) const = default;
};
CANOPY_FIELDS(ColdStart, epoch, last_epoch, last_index)

struct ShardEntry {
  Epoch epoch = 0;  // 0: no primary has been assigned yet.
  ServerId primary = 0;
  // The replicas that a new primary must fence. Empty until the shard first serves.
  std::vector<ServerId> members;
  uint64_t primary_incarnation = 0;  // The only process that may be primary in `epoch`.
  // The members while all servers are up; the first is the preferred primary.
  std::vector<ServerId> preferred_members;
  std::optional<MemberChange> change;
  uint64_t changed_version = 0;  // The ClusterMap::version that last changed this entry.
  uint64_t failover_count = 0;   // For monitoring.
  // A log position that was committed; a shard whose logs all end before it has old disks. These
  // two advance without `changed_version`, so they are current only in the map that sets that.
  Epoch committed_epoch = 0;
  uint64_t committed_index = 0;
  bool is_frozen = false;    // The shard answers only the requests of a repair.
  Epoch salvaged_epoch = 0;  // In it, the only member's log counts as complete. A thaw resets it.
  // The only repair that may change or thaw the shard: the `map_version` of the request that froze
  // it. 0 unless a request has frozen it.
  uint64_t repair_id = 0;
  // The members that the fence of `epoch` counts as empty disks unless they answer. Release 0.3
  // stored other servers here, but only in an epoch without a primary.
  std::vector<ServerId> absent_members;
  // From the shard's part of the session table, for a repair after its loss. 0 without one.
  uint64_t data_directory_id = 0;
  uint64_t unused_timeout_ms = 0;      // Maps of 0.3 can have a value here.
  Epoch barrier_epoch = 0;             // The last one that has entered the cold-start barrier.
  std::vector<ColdStart> cold_starts;  // The most recent ones, oldest first.
  // Of the last salvage. An administrator has accepted the loss of any commit of an earlier epoch.
  Epoch accepted_loss_epoch = 0;

  bool operator==(const ShardEntry&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(ShardEntry, epoch, primary, members, primary_incarnation,
                         preferred_members, change, changed_version, failover_count,
                         committed_epoch, committed_index, is_frozen, salvaged_epoch, repair_id,
                         absent_members, data_directory_id, unused_timeout_ms, barrier_epoch,
                         cold_starts, accepted_loss_epoch)

inline constexpr uint32_t kMaxShardsPerServer = 16;
inline constexpr uint32_t kMaxClusterShardCount = 4096;  // etcd limits the size of the map.

// The first version has all initial servers and their shards. Each server is the preferred primary
// of equally many shards. Server N has shard N, unless it has joined a cluster with several each.
struct ClusterMap {
  uint64_t version = 0;                   // Rises with each change.
  std::vector<ServerEntry> servers;       // Indexed by ServerId.
  std::vector<ShardEntry> shards;         // Indexed by ShardId.
  uint32_t active_controller = 0;         // The index of the controller that wrote this version.
  std::vector<uint64_t> revoked_key_ids;  // Sorted.
};
CANOPY_EXTENSIBLE_FIELDS(ClusterMap, version, servers, shards, active_controller, revoked_key_ids)

// Returns 1 for a map without servers.
inline uint32_t get_shards_per_server(const ClusterMap& map) {
  return map.shards.size() <= map.servers.size() ? 1 : map.shards.size() / map.servers.size();
}

// Returns 0 if no entry has ShardEntry::data_directory_id.
inline uint64_t get_data_directory_id(const ClusterMap& map) {
  for (const ShardEntry& entry : map.shards) {
    if (entry.data_directory_id != 0) return entry.data_directory_id;
  }
  return 0;
}

}  // namespace canopy
