// The starting point of scripted protocol tests.
#pragma once

#include "simulation/cluster_checks.h"

namespace canopy::simulation {

inline constexpr ShardId kRootShard = 0;
inline constexpr ShardId kShardA = 1;
inline constexpr ShardId kShardB = 2;
inline constexpr ShardId kShardC = 3;
inline constexpr ShardId kSpareShard = 4;

// Five servers without the balancer, and without relays between them.
ClusterOptions make_scripted_options(const ShardSettings& shard = {});

// `request` with the credentials of a user who owns nothing.
Request drop_privileges(Request request);

// kRootShard owns the entries of "/". The contents of /a, /b and /c (mode 0777) belong to kShardA,
// kShardB and kShardC, which have cached their path. kSpareShard owns nothing. Server N is the
// primary of shard N until a test injects a fault. The methods throw SimulationFailure.
class ScriptedCluster : public SimulatedCluster {
 public:
  explicit ScriptedCluster(const ClusterOptions& options = make_scripted_options());

  // The client of start_request, so that faults can spare client 0.
  SimulatedClient& get_subject_client() { return get_client(1); }
  Future<Response> start_request(const Request& request) {
    return get_subject_client().start_request(request);
  }
  int get_error(const Request& request) { return execute_request(request).error; }
  int wait_for_error(const Future<Response>& future) { return wait_for_response(future).error; }
  Attributes fetch_attributes(const std::string& path) {
    return require_success(make_stat(path)).attributes;
  }
  // Whether `future` stays empty for many round trips, though for less than any timeout.
  bool is_blocked(const Future<Response>& future);
  // Runs `requests` concurrently. Each must succeed.
  void require_all_successes(const std::vector<Request>& requests);
  // Creates the files `prefix` + 0 .. `count` - 1.
  void create_files(const std::string& prefix, size_t count);
  // Moves equal slices of the directory to `shards`.
  void split_directory(const std::string& path, const std::vector<ShardId>& shards);
  // Gives the owners of /a, /b and /c grants for all three, so that held messages delay no grant.
  void cache_all_paths();
  uint64_t count_records(ShardId shard, Table table) {
    return fetch_shard_status(shard).record_counts[static_cast<size_t>(table)];
  }
  NodeId wait_for_trace_point(std::string_view name);
  // Lets all shards learn of finished moves. Then updates both clients' hints for `path`.
  void refresh_hints(const std::string& path);

  // Each filter applies until release_messages.
  void filter_messages(FilterAction action, MessagePredicate predicate);
  // Selects the messages between the shards of two servers, and not their replication.
  void filter_shard_messages(FilterAction action, ServerId sender, ServerId destination);
  void hold_shard_messages(ServerId sender, ServerId destination) {
    filter_shard_messages(FilterAction::kHold, sender, destination);
  }
  void release_messages();
  void release_oldest_filter();
  // Starts `request`, loses its reply, and holds its retransmissions.
  Future<Response> execute_and_lose_reply(const Request& request);

  // Cuts the power of all servers, ends all filters, and restarts the servers.
  void cycle_all_power();
  // Ends all filters, partitions and pauses, restarts all processes, and calls verify_cluster.
  void repair_and_verify();

 private:
  std::vector<FilterId> filters_;
};

}  // namespace canopy::simulation
