#include "client/client_core.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/admin_call_tracker.h"
#include "client/attribute_completion.h"
#include "client/background_connector.h"
#include "client/batching_policy.h"
#include "client/hint_subscriber.h"
#include "client/relaying_network.h"
#include "client/request_tracker.h"
#include "model/capability_messages.h"

namespace canopy {

std::shared_ptr<LocationCache> make_location_cache() { return std::make_shared<LocationCache>(); }

struct ClientCore::State {
  State(const ClientSettings& client_settings, const Clock& process_clock, Network& network)
      : clock(process_clock),
        settings(client_settings),
        subscriber(settings, network),
        relays(subscriber.get_map(), clock, network),
        connector(subscriber.get_map(), network, settings.random_seed + 1),
        hint_subscriber(subscriber.get_map(), relays, ~settings.random_seed),
        requests(settings, clock, relays, subscriber, retry_policy),
        admin_calls(settings, clock, relays, subscriber, retry_policy),
        controller_caller(settings.controller_count, network) {}

  void handle_epoch_changes(const std::vector<ShardId>& changed_shards) {
    if (changed_shards.empty()) return;
    if (std::exchange(has_seen_epochs, true))
      retry_policy.record_failover(clock.get_monotonic_ns());
    connector.handle_epoch_changes(changed_shards, clock.get_monotonic_ns());
    requests.handle_epoch_changes(changed_shards);
    admin_calls.handle_epoch_changes(changed_shards);
  }

  // Repeats what was sent to `server`.
  void handle_lost_messages(ServerId server) {
    requests.handle_disconnect(server);
    admin_calls.handle_lost_messages(server);
  }

  // `relay` has passed on that the replies of `server` do not arrive.
  void handle_lost_replies(NodeId relay, ServerId server) {
    if (relay.kind != NodeKind::kServer || server >= subscriber.get_map().servers.size()) return;
    relays.mark_broken(server);
    handle_lost_messages(static_cast<ServerId>(relay.index));
  }

  const Clock& clock;
  const ClientSettings settings;
  RetryPolicy retry_policy;
  BatchingPolicy batching_policy;
  ClusterMapSubscriber subscriber;
  RelayingNetwork relays;
  BackgroundConnector connector;
  HintSubscriber hint_subscriber;
  RequestTracker requests;
  AdminCallTracker admin_calls;
  ControllerCaller controller_caller;
  std::function<void(uint64_t)> lock_handler = [](uint64_t) {};
  NoticeHandler notice_handler = [](const Registration&, const MountNotice&) {};
  bool has_seen_epochs = false;
};

ClientCore::ClientCore(const ClientSettings& settings, const Clock& clock, Network& network)
    : state_(std::make_unique<State>(settings, clock, network)) {}

ClientCore::~ClientCore() = default;

void ClientCore::submit_request(const std::shared_ptr<LocationCache>& cache, Request request,
                                std::function<void(Response)> callback) {
  const std::string& root_placement = state_->settings.root_placement;
  if (!root_placement.empty()) cache->set_root_placement(root_placement);
  if (request.operation == Operation::kReaddir && (request.flags & kWithAttributes) != 0) {
    callback = make_attribute_completer(*this, cache, request, std::move(callback));
  }
  const Nanoseconds now_ns = state_->clock.get_monotonic_ns();
  state_->hint_subscriber.record_use(cache, now_ns);
  state_->batching_policy.record_request(now_ns);
  state_->requests.submit_request(cache, std::move(request), std::move(callback), now_ns);
}

void ClientCore::submit_admin_request(ShardId shard, const AdminRequest& request,
                                      std::function<void(AdminReply)> callback) {
  state_->admin_calls.submit_admin_request(shard, request, std::move(callback));
}

void ClientCore::fetch_server_status(ServerId server, Nanoseconds timeout_ns,
                                     std::function<void(std::optional<ServerStatus>)> callback) {
  fetch_process_status(make_server_node(server), timeout_ns, std::move(callback));
}

void ClientCore::fetch_process_status(NodeId node, Nanoseconds timeout_ns,
                                      std::function<void(std::optional<ServerStatus>)> callback,
                                      const ServerStatusRequest& request) {
  state_->admin_calls.fetch_process_status(node, timeout_ns, std::move(callback), request);
}

void ClientCore::set_lock_handler(std::function<void(uint64_t)> handler) {
  state_->lock_handler = std::move(handler);
}

void ClientCore::set_notice_handler(NoticeHandler handler) {
  state_->notice_handler = std::move(handler);
}

const ClientSettings& ClientCore::get_settings() const { return state_->settings; }

ControllerCaller& ClientCore::get_controller_caller() { return state_->controller_caller; }

void ClientCore::abandon_requests() { state_->requests.abandon_requests(); }

const ClusterMap& ClientCore::get_cluster_map() const { return state_->subscriber.get_map(); }

const ClientCounters& ClientCore::get_counters() const { return state_->requests.get_counters(); }

Nanoseconds ClientCore::get_hybrid_time_ns() const { return state_->requests.get_hybrid_time_ns(); }

void ClientCore::handle_message(const Peer& sender, std::string_view message) {
  if (sender.node.kind == NodeKind::kServer) state_->relays.record_input(sender.node.index);
  Decoder decoder(message);
  switch (const auto type = decoder.read<MessageType>()) {
    case MessageType::kLinkPing:
      return;
    case MessageType::kRepliesLost:
      return state_->handle_lost_replies(sender.node, decoder.read<ServerId>());
    case MessageType::kRequestsLost:
      return state_->requests.handle_lost_requests(decoder.read<std::vector<AttemptId>>());
    case MessageType::kClientReply:
      return state_->requests.handle_reply(decoder);
    case MessageType::kPushedHints:
      return state_->hint_subscriber.handle_hints(decoder, state_->clock.get_monotonic_ns());
    case MessageType::kLockAvailable:
      return state_->lock_handler(decoder.read<uint64_t>());
    case MessageType::kMountNotice: {
      const auto recipient = decoder.read<Registration>();
      return state_->notice_handler(recipient, decoder.read<MountNotice>());
    }
    case MessageType::kAdminReply:
      return state_->admin_calls.handle_admin_reply(decoder);
    case MessageType::kServerStatus:
      return state_->admin_calls.handle_server_status(decoder);
    case MessageType::kControllerReply:
      return state_->controller_caller.handle_reply(decoder);
    case MessageType::kClusterMap:
      return state_->handle_epoch_changes(
          state_->subscriber.handle_map(sender.node, decoder.read<ClusterMap>()));
    case MessageType::kClusterMapUpdate:
      return state_->handle_epoch_changes(
          state_->subscriber.handle_update(sender.node, decoder.read<MapUpdate>()));
    default:
      if (is_optional_type(type)) return;
      throw DecodeError(
          fmt::format("a client does not accept message type {}", static_cast<int>(type)));
  }
}

void ClientCore::handle_disconnect(NodeId node, std::string_view cause) {
  state_->subscriber.handle_disconnect(node, state_->clock.get_monotonic_ns());
  state_->controller_caller.handle_disconnect(node, cause);
  state_->admin_calls.handle_disconnect(node, cause);
  if (node.kind != NodeKind::kServer) return;
  const auto server = static_cast<ServerId>(node.index);
  // The requests for a server with a broken link were not on this connection.
  if (!state_->relays.has_relay(server)) state_->requests.handle_disconnect(server);
  state_->relays.handle_disconnect(server);
  state_->connector.handle_disconnect(server, state_->clock.get_monotonic_ns());
}

Nanoseconds ClientCore::finish_turn() {
  const Nanoseconds now_ns = state_->clock.get_monotonic_ns();
  const auto is_awaited = [this](ServerId server) {
    return state_->requests.is_last_attempt_unanswered(server) || state_->admin_calls.has_calls();
  };
  for (const ServerId server : state_->relays.run_timers(now_ns, is_awaited))
    state_->handle_lost_messages(server);
  state_->admin_calls.run_timers(now_ns);
  state_->requests.run_timers(now_ns);
  state_->subscriber.run_timers(now_ns);
  state_->connector.run_timers(now_ns);
  return get_next_timer_ns();
}

Nanoseconds ClientCore::get_max_turn_interval_ns() const {
  if (!state_->requests.has_outstanding_request()) return 0;
  return state_->batching_policy.get_max_interval_ns(state_->retry_policy.get_last_latency_ns());
}

Nanoseconds ClientCore::get_next_timer_ns() const {
  return std::min({state_->requests.get_next_timer_ns(), state_->admin_calls.get_next_timer_ns(),
                   state_->subscriber.get_next_timer_ns(), state_->relays.get_next_timer_ns(),
                   state_->connector.get_next_timer_ns()});
}

}  // namespace canopy
