// Sequential calls on a ClientCore, for the command line, administration and the simulator.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "client/client_core.h"

namespace canopy {

// Runs turns of the core's event loop, at least one, until `is_done` returns true or the core's
// monotonic clock reaches `deadline_ns`, which may be the maximum value. May throw.
using RunUntil = std::function<void(const std::function<bool()>& is_done, Nanoseconds deadline_ns)>;

// The cluster refused an administration request, or did not complete a task before the timeout.
class UnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct ShardCall {
  ShardId shard = 0;
  AdminRequest request;
};

struct ProcessStatuses {
  std::vector<std::optional<ServerStatus>> servers;
  std::vector<std::optional<ServerStatus>> controllers;
};

// Performs no I/O except through `run_until`. Must not be called from a callback of the core.
class BlockingClient {
 public:
  // How long a task waits for a condition while the cluster makes no progress toward it.
  static constexpr Nanoseconds kProgressTimeoutNs = 120 * kSecond;

  BlockingClient(ClientCore& core, const Clock& clock, RunUntil run_until)
      : core_(core), clock_(clock), run_until_(std::move(run_until)) {}

  Response execute_request(Request request);
  // Runs `requests` concurrently and returns their responses in order.
  std::vector<Response> execute_requests(std::vector<Request> requests);
  // Runs `calls` concurrently and returns their replies in order. Throws UnavailableError on the
  // first AdminError.
  std::vector<AdminReply> call_shards(const std::vector<ShardCall>& calls);
  // The same for calls that all return `Reply`.
  template <typename Reply>
  std::vector<Reply> call_shards_for(const std::vector<ShardCall>& calls) {
    std::vector<Reply> replies;
    for (AdminReply& reply : call_shards(calls))
      replies.push_back(std::get<Reply>(std::move(reply)));
    return replies;
  }
  // Sends `request` to every shard. The result is indexed by shard.
  template <typename Reply = ShardStatus>
  std::vector<Reply> call_all_shards(const AdminRequest& request) {
    std::vector<Reply> replies;
    // A shard can be added during the calls.
    while (replies.size() < wait_for_cluster_map().shards.size()) {
      std::vector<ShardCall> calls;
      for (ShardId shard = replies.size(); shard < core_.get_cluster_map().shards.size(); ++shard)
        calls.push_back({shard, request});
      for (Reply& reply : call_shards_for<Reply>(calls)) replies.push_back(std::move(reply));
    }
    return replies;
  }
  // Sends `request` to every shard that is not `is_skipped`. The result is indexed by shard, with
  // an AdminError for each one that is skipped, fails or does not answer within `timeout_ns`.
  std::vector<AdminReply> poll_shards(const AdminRequest& request, Nanoseconds timeout_ns,
                                      const std::function<bool(ShardId)>& is_skipped);
  // Indexed by server; std::nullopt for a server that does not answer within `timeout_ns`.
  std::vector<std::optional<ServerStatus>> fetch_server_statuses(
      Nanoseconds timeout_ns, const ServerStatusRequest& request = {});
  // The same, and for the configured controllers too. While there is no cluster map, the servers
  // are the configured ones.
  ProcessStatuses fetch_process_statuses(Nanoseconds timeout_ns, bool includes_controllers = true,
                                         const ServerStatusRequest& request = {});
  // Throws UnavailableError if no map arrives. Any later wait may update the returned map.
  // The first call compares its version with other processes', as its source may be partitioned.
  const ClusterMap& wait_for_cluster_map();

  void wait_until(const std::function<bool()>& is_done, Nanoseconds deadline_ns = INT64_MAX);
  // Waits between two polls of a task that began at `start_ns`; longer as the task gets older.
  void wait_poll_interval(Nanoseconds start_ns);

  // `observer` receives a line that describes the current step of a task, at any rate.
  void set_progress_observer(std::function<void(std::string_view)> observer) {
    progress_observer_ = std::move(observer);
  }
  void report_progress(std::string_view description) const {
    if (progress_observer_) progress_observer_(description);
  }

  ClientCore& get_core() { return core_; }
  const std::shared_ptr<LocationCache>& get_cache() const { return cache_; }
  Nanoseconds get_monotonic_ns() const { return clock_.get_monotonic_ns(); }

 private:
  // The highest version among a majority of the servers, or among the processes that answer.
  uint64_t fetch_map_version();

  ClientCore& core_;
  const Clock& clock_;
  RunUntil run_until_;
  std::shared_ptr<LocationCache> cache_ = make_location_cache();
  std::function<void(std::string_view)> progress_observer_;
  std::optional<uint64_t> min_map_version_;  // From fetch_map_version.
};

}  // namespace canopy
