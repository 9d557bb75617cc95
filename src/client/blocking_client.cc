#include "client/blocking_client.h"

#include <fmt/core.h>

#include <algorithm>

namespace canopy {
namespace {

constexpr size_t kMaxOutstandingCallCount = 1024;
constexpr Nanoseconds kMapVersionTimeoutNs = kSecond;
constexpr Nanoseconds kNewerMapTimeoutNs = 10 * kSecond;

// Shared with the callbacks, which outlive a call that ends with an exception.
template <typename Value>
struct PendingResults {
  std::vector<Value> values;
  size_t outstanding_count = 0;
  std::optional<std::string> failure;
};

bool is_absent(const ServerEntry& entry) {
  return entry.address.empty() || (entry.is_drained() && !entry.is_up);
}

}  // namespace

void BlockingClient::wait_until(const std::function<bool()>& is_done, Nanoseconds deadline_ns) {
  if (!is_done()) run_until_(is_done, deadline_ns);
}

void BlockingClient::wait_poll_interval(Nanoseconds start_ns) {
  const Nanoseconds now_ns = get_monotonic_ns();
  run_until_([] { return false; },
             now_ns + std::clamp((now_ns - start_ns) / 16, kMillisecond, 50 * kMillisecond));
}

uint64_t BlockingClient::fetch_map_version() {
  struct Poll {
    uint64_t max_version = 0;
    size_t outstanding_count = 0;
    size_t server_answer_count = 0;
  };
  const auto poll = std::make_shared<Poll>();
  const auto fetch_version = [&](NodeId node) {
    ++poll->outstanding_count;
    core_.fetch_process_status(node, kMapVersionTimeoutNs,
                               [poll, node](const std::optional<ServerStatus>& status) {
                                 --poll->outstanding_count;
                                 if (!status) return;
                                 poll->max_version =
                                     std::max(poll->max_version, status->map_version);
                                 poll->server_answer_count += node.kind == NodeKind::kServer;
                               },
                               {});
  };
  const std::vector<ServerEntry>& servers = core_.get_cluster_map().servers;
  for (ServerId server = 0; server < servers.size(); ++server) {
    if (!is_absent(servers[server])) fetch_version(make_server_node(server));
  }
  const size_t server_count = poll->outstanding_count;
  for (uint32_t index = 0; index < core_.get_settings().controller_count; ++index)
    fetch_version(make_controller_node(index));
  wait_until(
      [&] { return poll->outstanding_count == 0 || poll->server_answer_count > server_count / 2; });
  return poll->max_version;
}

const ClusterMap& BlockingClient::wait_for_cluster_map() {
  const auto has_map = [&] { return !core_.get_cluster_map().shards.empty(); };
  if (!has_map()) run_until_(has_map, get_monotonic_ns() + kProgressTimeoutNs);
  if (!has_map()) {
    throw UnavailableError(fmt::format("no server or controller sent the cluster map within {} s",
                                       kProgressTimeoutNs / kSecond));
  }
  if (!min_map_version_) min_map_version_ = fetch_map_version();
  const auto is_current = [&] { return core_.get_cluster_map().version >= *min_map_version_; };
  wait_until(is_current, get_monotonic_ns() + kNewerMapTimeoutNs);
  if (!is_current()) {
    throw UnavailableError(fmt::format(
        "the cluster map has version {}, but this host reaches only sources of version {}",
        *std::exchange(min_map_version_, std::nullopt), core_.get_cluster_map().version));
  }
  return core_.get_cluster_map();
}

Response BlockingClient::execute_request(Request request) {
  std::vector<Request> requests;
  requests.push_back(std::move(request));
  return std::move(execute_requests(std::move(requests)).front());
}

std::vector<Response> BlockingClient::execute_requests(std::vector<Request> requests) {
  const auto results = std::make_shared<PendingResults<Response>>();
  results->values.resize(requests.size());
  results->outstanding_count = requests.size();
  for (size_t index = 0; index < requests.size(); ++index) {
    core_.submit_request(cache_, std::move(requests[index]), [results, index](Response response) {
      results->values[index] = std::move(response);
      --results->outstanding_count;
    });
  }
  wait_until([&] { return results->outstanding_count == 0; });
  return std::move(results->values);
}

std::vector<AdminReply> BlockingClient::call_shards(const std::vector<ShardCall>& calls) {
  const auto results = std::make_shared<PendingResults<AdminReply>>();
  results->values.resize(calls.size());
  const auto wait_for_replies = [&](size_t outstanding_limit) {
    wait_until([&] { return results->failure || results->outstanding_count <= outstanding_limit; });
    if (const auto& failure = results->failure) throw UnavailableError(*failure);
  };
  for (size_t index = 0; index < calls.size(); ++index) {
    wait_for_replies(kMaxOutstandingCallCount);
    ++results->outstanding_count;
    core_.submit_admin_request(calls[index].shard, calls[index].request,
                               [results, index](AdminReply reply) {
                                 if (const auto* error = std::get_if<AdminError>(&reply))
                                   results->failure = error->message;
                                 results->values[index] = std::move(reply);
                                 --results->outstanding_count;
                               });
  }
  wait_for_replies(0);
  return std::move(results->values);
}

std::vector<AdminReply> BlockingClient::poll_shards(
    const AdminRequest& request, Nanoseconds timeout_ns,
    const std::function<bool(ShardId)>& is_skipped) {
  const auto results = std::make_shared<PendingResults<AdminReply>>();
  results->values.resize(wait_for_cluster_map().shards.size());
  for (ShardId shard = 0; shard < results->values.size(); ++shard) {
    if (is_skipped(shard)) continue;
    ++results->outstanding_count;
    core_.submit_admin_request(shard, request, [results, shard](AdminReply reply) {
      results->values[shard] = std::move(reply);
      --results->outstanding_count;
    });
  }
  run_until_([&] { return results->outstanding_count == 0; }, get_monotonic_ns() + timeout_ns);
  return results->values;
}

std::vector<std::optional<ServerStatus>> BlockingClient::fetch_server_statuses(
    Nanoseconds timeout_ns, const ServerStatusRequest& request) {
  wait_for_cluster_map();
  return fetch_process_statuses(timeout_ns, /*includes_controllers=*/false, request).servers;
}

ProcessStatuses BlockingClient::fetch_process_statuses(Nanoseconds timeout_ns,
                                                       bool includes_controllers,
                                                       const ServerStatusRequest& request) {
  const ClientSettings& settings = core_.get_settings();
  const std::vector<ServerEntry>& servers = core_.get_cluster_map().servers;
  const auto results = std::make_shared<std::pair<ProcessStatuses, size_t>>();
  ProcessStatuses& statuses = results->first;
  const auto fetch_status = [&](NodeId node, std::optional<ServerStatus>& result) {
    ++results->second;
    core_.fetch_process_status(
        node, timeout_ns,
        [results, &result](std::optional<ServerStatus> status) {
          result = std::move(status);
          --results->second;
        },
        request);
  };
  statuses.servers.resize(servers.empty() ? settings.server_count : servers.size());
  for (ServerId server = 0; server < statuses.servers.size(); ++server) {
    const bool is_skipped = servers.empty() ? settings.servers_without_address.contains(server)
                                            : is_absent(servers[server]);
    if (!is_skipped) fetch_status(make_server_node(server), statuses.servers[server]);
  }
  statuses.controllers.resize(includes_controllers ? settings.controller_count : 0);
  for (uint32_t index = 0; index < statuses.controllers.size(); ++index) {
    fetch_status(make_controller_node(index), statuses.controllers[index]);
  }
  wait_until([&] { return results->second == 0; });
  return std::move(statuses);
}

}  // namespace canopy
