#include "simulation/scripted_cluster.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kSettleTime = 30 * kMillisecond;

}  // namespace

ClusterOptions make_scripted_options(const ShardSettings& shard) {
  ClusterOptions options{.server_count = kSpareShard + 1};
  options.server.shard = shard;
  options.server.balancer.is_enabled = false;
  options.server.link_timeout_ns = kNoDeadline;  // A relay would bypass the filters.
  return options;
}

Request drop_privileges(Request request) {
  request.credentials = {1000, 1000};
  return request;
}

ScriptedCluster::ScriptedCluster(const ClusterOptions& options) : SimulatedCluster(options) {
  add_client();
  // A client without a connection to the owner would send through another server.
  for (ShardId shard = 0; shard < get_server_count(); ++shard) {
    get_subject_client().execute_admin_request(shard, GetShardStatus{});
  }
  const std::map<std::string, ShardId> owners{{"/a", kShardA}, {"/b", kShardB}, {"/c", kShardC}};
  for (const auto& [path, shard] : owners) {
    require_success(make_mkdir(path, 0777));
    move_subtree(path, shard);
  }
  for (const auto& [path, shard] : owners) refresh_hints(path + "/absent");
}

bool ScriptedCluster::is_blocked(const Future<Response>& future) {
  return !run_until([&] { return future->has_value(); }, kSettleTime);
}

void ScriptedCluster::require_all_successes(const std::vector<Request>& requests) {
  constexpr size_t kWindowSize = 2000;
  std::deque<Future<Response>> futures;
  for (size_t index = 0; index < requests.size(); ++index) {
    while (futures.size() < std::min(kWindowSize, requests.size() - index)) {
      futures.push_back(get_client().start_request(requests[index + futures.size()]));
    }
    if (const Response response = wait_for_response(futures.front()); response.error != 0) {
      throw SimulationFailure("a request failed: " +
                              checker::format_call({requests[index], response}));
    }
    futures.pop_front();
  }
}

void ScriptedCluster::create_files(const std::string& prefix, size_t count) {
  std::vector<Request> requests(count);
  for (size_t index = 0; index < count; ++index) {
    requests[index] = make_create(prefix + std::to_string(index));
  }
  require_all_successes(requests);
}

void ScriptedCluster::split_directory(const std::string& path, const std::vector<ShardId>& shards) {
  const std::string placement = fetch_placement(path);
  for (size_t index = 0; index < shards.size(); ++index) {
    move_range(make_slice_range(placement, kSlotCount * index / shards.size(),
                                kSlotCount * (index + 1) / shards.size()),
               shards[index]);
  }
}

void ScriptedCluster::cache_all_paths() {
  for (const char* source : {"/a/absent", "/b/absent", "/c/absent"}) {
    execute_request(make_rename(source, "/a/../b/../c/absent"));
  }
}

NodeId ScriptedCluster::wait_for_trace_point(std::string_view name) {
  if (const std::optional<NodeId> node = run_until_trace_point(name)) return *node;
  throw SimulationFailure(fmt::format("trace point {} was not reached", name));
}

void ScriptedCluster::refresh_hints(const std::string& path) {
  run_for(kSettleTime);
  execute_request(make_stat(path));
  get_subject_client().execute_request(make_stat(path));
}

void ScriptedCluster::filter_messages(FilterAction action, MessagePredicate predicate) {
  filters_.push_back(get_network().add_filter(action, std::move(predicate)));
}

void ScriptedCluster::filter_shard_messages(FilterAction action, ServerId sender,
                                            ServerId destination) {
  filter_messages(action, [=](const MessageView& message) {
    return message.sender == make_server_node(sender) &&
           message.destination == make_server_node(destination) &&
           get_message_type(message) == MessageType::kShardMessages;
  });
}

void ScriptedCluster::release_oldest_filter() {
  get_network().remove_filter(filters_.at(0));
  filters_.erase(filters_.begin());
}

void ScriptedCluster::release_messages() {
  for (const FilterId filter : std::exchange(filters_, {})) get_network().remove_filter(filter);
}

Future<Response> ScriptedCluster::execute_and_lose_reply(const Request& request) {
  const NodeId client = get_subject_client().get_node();
  const auto is_lost = std::make_shared<bool>(false);
  filter_messages(FilterAction::kDrop, [=](const MessageView& message) {
    const bool is_reply =
        message.destination == client && get_message_type(message) == MessageType::kClientReply;
    *is_lost |= is_reply;
    return is_reply;
  });
  Future<Response> future = start_request(request);
  if (!run_until([&] { return *is_lost; })) throw SimulationFailure("no reply was sent");
  filter_messages(FilterAction::kHold,
                  [=](const MessageView& message) { return message.sender == client; });
  return future;
}

void ScriptedCluster::cycle_all_power() {
  for (ServerId server = 0; server < get_server_count(); ++server) {
    crash_server(server, CrashKind::kPowerLoss);
  }
  release_messages();
  for (ServerId server = 0; server < get_server_count(); ++server) restart_server(server);
}

void ScriptedCluster::repair_and_verify() {
  release_messages();
  get_network().heal_partitions();
  for (const NodeId node : list_nodes()) {
    get_host(node).set_paused(false);
    if (node.kind == NodeKind::kServer) restart_server(node.index);
    if (node.kind == NodeKind::kController) restart_controller(node.index);
  }
  verify_cluster(*this);
}

}  // namespace canopy::simulation
