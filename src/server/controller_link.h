// A server's side of its exchange with the controllers.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "replication/control_messages.h"
#include "server/server.h"
#include "storage/revocation_file.h"

namespace canopy {

struct MapChange {
  // The shards whose entries the replicas must be given.
  std::vector<ShardId> changed_shards;
  std::vector<ShardId> new_epoch_shards;
};

// Sends reports, and keeps the cluster map and the servers' Network addresses current.
class ControllerLink {
 public:
  ControllerLink(const ServerSettings& settings, const Clock& clock, Network& network,
                 RevocationFile& revocations, LogStore& log_store);

  const ClusterMap& get_map() const { return map_; }
  // Until then the id may belong to another process, whose connections this one would replace.
  bool is_registered() const { return is_registered_; }
  // For ServerStatus::problem.
  std::string describe_problem() const;
  // Throws SupersededError.
  void check_not_superseded() const;

  // Returns std::nullopt if the map is unchanged. No shard counts as changed until the server is
  // registered, and then all do.
  std::optional<MapChange> handle_message(const ControllerMessage& message);
  // `peer` has sent a message of `epoch`. A controller can fail after it has sent a map to only
  // some servers, and those then wait for a primary that does not know its role.
  void request_map_if_behind(NodeId peer, ShardId shard, Epoch epoch);
  // `peer` has the map of `version`, which this server lacks if it reaches no controller.
  void request_map_if_older(NodeId peer, uint64_t version);
  // Answers those requests.
  void send_map_update(NodeId peer, uint64_t base_version);
  // Sends a report if it differs from the last one, or if one is due. Call at least once per
  // heartbeat.
  void send_report(std::vector<ReplicaReport> replicas, std::vector<CommitReport> commits,
                   CapacityLevel capacity_level, ServerLoad load, bool is_heartbeat_due);
  // Sends the last report through `witness`, and the next ones too while such requests continue.
  void handle_report_request(ServerId witness, const ReportRequest& request);
  // For ServerStatus::relayed_controllers.
  std::vector<uint32_t> list_relayed_controllers() const;

 private:
  struct ReportRoute {
    ServerId witness = 0;
    Nanoseconds first_request_ns = 0;
    Nanoseconds last_request_ns = 0;
    Nanoseconds expiry_ns = 0;
  };

  void send_through_witness(uint32_t controller, ServerId witness);
  bool has_own_incarnation() const;
  void request_map(NodeId peer);
  MapChange apply_update(const MapUpdate& update);

  const ServerSettings& settings_;
  const Clock& clock_;
  Network& network_;
  RevocationFile& revocations_;
  LogStore& log_store_;
  ClusterMap map_;
  // A map has named this incarnation. That map was written after the process started, so receiving
  // it is a linearizable read of every shard's epoch.
  bool is_registered_ = false;
  bool is_id_refused_ = false;
  std::string refusal_cause_;
  Nanoseconds refusal_expiry_ns_ = 0;  // A controller repeats a refusal that still applies.
  ServerReport report_;                // The last one.
  std::map<uint32_t, ReportRoute> report_routes_;  // By controller.
  Nanoseconds report_deadline_ns_ = 0;
  std::map<NodeId, Nanoseconds> map_request_deadlines_ns_;
};

}  // namespace canopy
