// The client protocol: routing, retransmission and location caches. Performs no I/O.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "client/controller_caller.h"
#include "model/admin_messages.h"
#include "model/client_messages.h"
#include "model/cluster_map.h"
#include "model/server_status.h"
#include "runtime/environment.h"
#include "transaction/transaction_settings.h"

namespace canopy {

struct MountNotice;
struct Registration;

// One logical client's hints: a range map and the placements of renamed directories.
class LocationCache;
std::shared_ptr<LocationCache> make_location_cache();

struct ClientSettings {
  uint64_t random_seed = 0;  // Must differ between processes; request ids derive from it.
  // The caller has set the Network addresses of these controllers and of servers [0, server_count),
  // any of which can supply the cluster map.
  uint32_t controller_count = 0;
  uint32_t server_count = 0;
  Nanoseconds timeout_ns = 120 * kSecond;      // Until a request fails with kOutcomeUnknown.
  std::set<ServerId> servers_without_address;  // Exceptions among the `server_count` servers.
  std::string root_placement;                  // Of the directory that the key is confined to.
  // The size of each shard's bucket of new request streams for this process.
  uint64_t request_stream_token_count = TransactionSettings().max_client_request_stream_count;
};

struct ClientCounters {
  uint64_t request_count = 0;
  uint64_t forward_count = 0;
  uint32_t max_forward_count = 0;  // Of one request.
  uint64_t retransmission_count = 0;
};

// Shared by all logical clients of one event loop. Not thread-safe. Each callback runs exactly
// once, never inside the call that submitted it, and may submit further requests.
class ClientCore : public Process {
 public:
  ClientCore(const ClientSettings& settings, const Clock& clock, Network& network);
  ~ClientCore() override;

  // Any number of requests may be outstanding; they complete in any order.
  void submit_request(const std::shared_ptr<LocationCache>& cache, Request request,
                      std::function<void(Response)> callback);
  // Retries through failovers; yields an AdminError after the timeout.
  void submit_admin_request(ShardId shard, const AdminRequest& request,
                            std::function<void(AdminReply)> callback);
  // Yields std::nullopt if `server` does not answer within `timeout_ns`.
  void fetch_server_status(ServerId server, Nanoseconds timeout_ns,
                           std::function<void(std::optional<ServerStatus>)> callback);
  // The same for a server or a controller.
  void fetch_process_status(NodeId node, Nanoseconds timeout_ns,
                            std::function<void(std::optional<ServerStatus>)> callback,
                            const ServerStatusRequest& request = {});
  // `handler` receives the wait id of each MessageType::kLockAvailable.
  void set_lock_handler(std::function<void(uint64_t)> handler);
  // `handler` receives the fields of each MessageType::kMountNotice.
  using NoticeHandler = std::function<void(const Registration& recipient, const MountNotice&)>;
  void set_notice_handler(NoticeHandler handler);
  ControllerCaller& get_controller_caller();
  const ClientSettings& get_settings() const;
  // Makes every outstanding `submit_request` fail with kOutcomeUnknown in the next turn.
  void abandon_requests();

  // Has version 0 until the first map arrives.
  const ClusterMap& get_cluster_map() const;
  const ClientCounters& get_counters() const;
  // The cluster's time in the latest reply; 0 before the first.
  Nanoseconds get_hybrid_time_ns() const;
  // The result of the last `finish_turn`, lowered by the requests submitted since.
  Nanoseconds get_next_timer_ns() const;

  void handle_message(const Peer& sender, std::string_view message) override;
  void handle_disconnect(NodeId node, std::string_view cause) override;
  Nanoseconds finish_turn() override;
  Nanoseconds get_max_turn_interval_ns() const override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy
