// A client process in the simulation.
#pragma once

#include "bench/checker/checker.h"
#include "client/blocking_client.h"
#include "client/location_cache.h"
#include "simulation/simulated_host.h"

namespace canopy::simulation {

// Empty until the operation has finished.
template <typename T>
using Future = std::shared_ptr<std::optional<T>>;

// The calls of all clients, ordered by an event counter.
struct History {
  bool is_enabled = true;
  std::vector<checker::Call> calls;
  std::vector<Nanoseconds> return_times_ns;  // Of `calls`, in simulated time.
  int64_t event_count = 0;
  std::function<void(const std::string&)> log_event;  // Receives each call and return, if set.
};

// With Role::kClient, the history holds the credentials that result from root squash.
class SimulatedClient {
 public:
  using Callback = std::function<void(const Response&)>;

  SimulatedClient(Scheduler& scheduler, NetworkFabric& fabric, History& history,
                  const Peer& identity, const ClientSettings& settings);

  NodeId get_node() const { return host_.get_node(); }
  SimulatedHost& get_host() { return host_; }
  ClientCore& get_core() const { return static_cast<ClientCore&>(*host_.get_process()); }
  void omit_from_history() { is_recorded_ = false; }
  const ClientCounters& get_counters() const { return get_core().get_counters(); }
  // Saves memory; the clients share no knowledge. Call before the first request.
  void share_range_catalog(const SimulatedClient& other) { catalog_ = other.catalog_; }
  void set_lock_handler(std::function<void(uint64_t)> handler) {
    get_core().set_lock_handler(std::move(handler));
  }
  void set_notice_handler(ClientCore::NoticeHandler handler) {
    get_core().set_notice_handler(std::move(handler));
  }

  // `logical_client` selects one of the process's location caches, each of which starts empty.
  void submit_request(Request request, Callback callback, uint32_t logical_client = 0);
  Future<Response> start_request(Request request);
  // Runs the simulation until the request finishes or times out.
  Response execute_request(Request request);

  void submit_admin_request(ShardId shard, const AdminRequest& request,
                            const std::function<void(AdminReply)>& callback);
  AdminReply execute_admin_request(ShardId shard, const AdminRequest& request);
  // Its calls run the simulation, and are not recorded in the history.
  BlockingClient make_blocking_client();
  const std::vector<Nanoseconds>& get_return_times_ns() const { return history_.return_times_ns; }
  // Makes one attempt, and ignores its outcome.
  void send_controller_request(const ControllerRequest& request);

 private:
  // Adds the call to the history. Returns `callback`, extended to record the response.
  Callback record_call(const Request& request, uint32_t logical_client, Callback callback);

  Scheduler& scheduler_;
  History& history_;
  Role role_;
  bool is_recorded_ = true;
  std::shared_ptr<RangeCatalog> catalog_ = std::make_shared<RangeCatalog>();
  std::map<uint32_t, std::shared_ptr<LocationCache>> caches_;
  SimulatedHost host_;
};

}  // namespace canopy::simulation
