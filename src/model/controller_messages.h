// An administrator's requests to a controller.
//
// An attempt can arrive long after its command has ended. So each carries the `map_version` that
// its sender had, and is refused if an entry that it would change has changed since.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "model/cluster_map.h"

namespace canopy {

struct SetServerMode {
  ServerId server = 0;
  ServerMode mode = ServerMode::kActive;
  std::optional<uint64_t> map_version;  // Without it, the request is unconditional.
  bool preserves_drain = false;         // A drained server keeps its mode. kRestarting implies it.
};
CANOPY_EXTENSIBLE_FIELDS(SetServerMode, server, mode, map_version, preserves_drain)

// Sets ServerEntry::is_absent.
struct DeclareAbsent {
  ServerId server = 0;
  uint64_t map_version = 0;
};
CANOPY_EXTENSIBLE_FIELDS(DeclareAbsent, server, map_version)

// Writes the first cluster map. Succeeds without a change if etcd has one.
struct CreateCluster {
  std::optional<uint32_t> shards_per_server;  // Without it, the servers' cores decide.
};
CANOPY_EXTENSIBLE_FIELDS(CreateCluster, shards_per_server)

// Adds empty shards. Succeeds without a change if each server has that many.
struct SetShardsPerServer {
  uint32_t count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(SetShardsPerServer, count)

// Rebuilds the cluster map from the servers' disks after etcd has lost it.
struct RebuildMap {
  uint32_t server_count = 0;
  std::vector<ServerId> absent_servers;  // Permanently stopped. They become drained.
  // If a shard may lack acknowledged writes, it is salvaged and all shards are frozen.
  bool accepts_loss = false;
};
CANOPY_EXTENSIBLE_FIELDS(RebuildMap, server_count, absent_servers, accepts_loss)

// Parts of a controller's errors that clients recognize. All releases use these texts.
inline constexpr std::string_view kExistingMapRefusal = "etcd already has a cluster map";
inline constexpr std::string_view kBusyControllerRefusal = "the controller is starting or busy";
inline constexpr std::string_view kTooFewServersRefusal = "add a server first";

struct RevokeKey {
  uint64_t key_id = 0;
};
CANOPY_EXTENSIBLE_FIELDS(RevokeKey, key_id)

// Continues each shard that cannot recover from its most recent log, and freezes all shards.
struct SalvageShards {
  std::vector<ServerId> absent_servers;  // Permanently stopped.
  bool accepts_loss = false;             // Otherwise the reply only describes the change.
  std::optional<uint64_t> map_version;   // Required with `accepts_loss`.
};
CANOPY_EXTENSIBLE_FIELDS(SalvageShards, absent_servers, accepts_loss, map_version)

// Sets ShardEntry::is_frozen of all shards. A freeze supersedes any earlier one.
struct SetFrozen {
  bool is_frozen = false;
  std::optional<uint64_t> map_version;  // Required for a freeze.
  uint64_t repair_id = 0;  // For a thaw: the ShardEntry::repair_id of the freeze that it ends.
};
CANOPY_EXTENSIBLE_FIELDS(SetFrozen, is_frozen, map_version, repair_id)

inline constexpr const char* kSupersededRepairMessage =
    "another `canopy fsck --repair` or `canopy shard salvage` has taken over";

using ControllerRequest =
    NumberedVariant<Alternative<0, SetServerMode>, Alternative<1, RebuildMap>,
                    Alternative<2, RevokeKey>, Alternative<3, SalvageShards>,
                    Alternative<4, SetFrozen>, Alternative<5, DeclareAbsent>,
                    Alternative<6, CreateCluster>, Alternative<7, SetShardsPerServer>>;

}  // namespace canopy
