#include "simulation/simulated_client.h"

#include "base/check.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kMaxLogicalClientCount = 100'000;  // Per process.

template <typename T>
T wait_for_result(Scheduler& scheduler, std::optional<T>& result) {
  while (!result) {
    CHECK_INVARIANT(scheduler.run_next_event(INT64_MAX), "a client lost a request's timeout");
  }
  return std::move(*result);
}

// Independent of the server's implementation.
Request apply_root_squash(Request request) {
  const auto squash_id = [](uint32_t& id) { id = id == 0 ? 65534 : id; };
  squash_id(request.credentials.uid);
  squash_id(request.credentials.gid);
  for (uint32_t& group : request.credentials.groups) squash_id(group);
  request.flags |= kIsRootSquashed;
  return request;
}

}  // namespace

SimulatedClient::SimulatedClient(Scheduler& scheduler, NetworkFabric& fabric, History& history,
                                 const Peer& identity, const ClientSettings& settings)
    : scheduler_(scheduler),
      history_(history),
      role_(identity.role),
      host_(scheduler, fabric, identity) {
  host_.start_process([&] {
    host_.get_network().set_addresses(NodeKind::kController, settings.controller_count);
    host_.get_network().set_addresses(NodeKind::kServer, settings.server_count);
    return std::make_unique<ClientCore>(settings, host_, host_.get_network());
  });
}

void SimulatedClient::submit_request(Request request, Callback callback, uint32_t logical_client) {
  std::shared_ptr<LocationCache>& cache = caches_[logical_client];
  if (cache == nullptr) cache = std::make_shared<LocationCache>(catalog_);
  if (history_.is_enabled && is_recorded_)
    callback = record_call(request, logical_client, std::move(callback));
  host_.post_task(
      0, [this, cache, request = std::move(request), callback = std::move(callback)]() mutable {
        get_core().submit_request(cache, std::move(request), std::move(callback));
      });
}

Future<Response> SimulatedClient::start_request(Request request) {
  auto future = std::make_shared<std::optional<Response>>();
  submit_request(std::move(request), [future](const Response& response) { *future = response; });
  return future;
}

Response SimulatedClient::execute_request(Request request) {
  return wait_for_result(scheduler_, *start_request(std::move(request)));
}

void SimulatedClient::submit_admin_request(ShardId shard, const AdminRequest& request,
                                           const std::function<void(AdminReply)>& callback) {
  host_.post_task(0, [=, this] { get_core().submit_admin_request(shard, request, callback); });
}

AdminReply SimulatedClient::execute_admin_request(ShardId shard, const AdminRequest& request) {
  std::optional<AdminReply> result;
  submit_admin_request(shard, request, [&](AdminReply reply) { result = std::move(reply); });
  return wait_for_result(scheduler_, result);
}

SimulatedClient::Callback SimulatedClient::record_call(const Request& request,
                                                       uint32_t logical_client, Callback callback) {
  history_.calls.push_back(
      {.request = role_ == Role::kClient ? apply_root_squash(request) : request,
       .response = {.error = kOutcomeUnknown},
       .start_time = ++history_.event_count,
       .client =
           static_cast<uint32_t>(get_node().index) * kMaxLogicalClientCount + logical_client});
  history_.return_times_ns.push_back(0);
  if (history_.log_event) history_.log_event("call " + format_call(history_.calls.back()));
  return [this, index = history_.calls.size() - 1,
          callback = std::move(callback)](const Response& response) {
    checker::Call& call = history_.calls[index];
    call.response = response;
    call.end_time = ++history_.event_count;
    history_.return_times_ns[index] = scheduler_.get_now_ns();
    if (history_.log_event) history_.log_event("return " + format_call(call));
    callback(response);
  };
}

BlockingClient SimulatedClient::make_blocking_client() {
  const auto run_until = [this](const std::function<bool()>& is_done, Nanoseconds deadline_ns) {
    host_.post_task(0, [] {});  // Flushes the requests that were submitted outside a turn.
    const Nanoseconds limit_ns =
        scheduler_.get_now_ns() + std::min(deadline_ns - host_.get_monotonic_ns(), 3600 * kSecond);
    while (!is_done() && scheduler_.run_next_event(limit_ns)) {
    }
  };
  return {get_core(), host_, run_until};
}

void SimulatedClient::send_controller_request(const ControllerRequest& request) {
  host_.post_task(0,
                  [this, request] { get_core().get_controller_caller().start_attempt(request); });
}

}  // namespace canopy::simulation
