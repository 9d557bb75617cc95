// TlsNetwork: message transfer and the reporting of failures.
#include "io/tls_network.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "io/random.h"
#include "io/tcp_options.h"

namespace canopy {
namespace {

constexpr size_t kMinBacklogBytes = 32 << 10;

// Makes a peer's text safe to print on one line.
std::string replace_unprintable(std::string text) {
  std::replace_if(text.begin(), text.end(), std::not_fn(absl::ascii_isprint), '?');
  return text;
}

ConnectionError make_overflow_error(size_t limit) {
  return ConnectionError(fmt::format("the peer is not reading: over {} bytes are queued", limit));
}

}  // namespace

NodeId make_client_node() { return {NodeKind::kClient, generate_random_id()}; }

size_t get_descriptor_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  return limit.rlim_cur;
}

void raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

TlsNetwork::TlsNetwork(EventLoop& loop, const TlsContext& context, NodeId self,
                       const NetworkLimits& limits)
    : loop_(loop),
      self_(self),
      limits_(limits),
      incarnation_(generate_random_id()),
      connections_(loop, limits.sender_thread_count),
      handshake_worker_(loop, context, limits.handshake_timeout_ns) {
  loop_.set_source(this);
  if (self.kind == NodeKind::kClient) close_idle_connections();
}

TlsNetwork::~TlsNetwork() { loop_.set_source(nullptr); }

void TlsNetwork::set_address(NodeId node, const std::string& address) {
  if (address.empty()) return;
  const std::string old_address = std::exchange(addresses_[node], address);
  if (old_address == address) return;
  const ConnectionError error("the address changed to " + address);
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    const Link link(node, static_cast<TrafficClass>(index));
    if (attempts_.contains(link)) fail_attempt(link, error);
    TlsConnection* connection = find_connection(link);
    if (connection != nullptr && connection->stream.get_peer_address() == old_address) {
      handle_failure(*connection, error);
    }
  }
}

void TlsNetwork::send(NodeId destination, TrafficClass traffic_class, std::string_view message) {
  const Link link = make_link(destination, traffic_class);
  const size_t limit = destination.kind == NodeKind::kClient ? limits_.client_queue_bytes
                                                             : limits_.server_queue_bytes;
  if (TlsConnection* connection = find_connection(link)) {
    if (connection->stream.get_queued_bytes() > limit) {
      return close_with_notice(*connection, make_overflow_error(limit));
    }
    connection->is_recently_used = true;
    append_frame(connection->stream.get_output(), message);
    connections_.schedule_write(*connection);
    if (destination.kind == NodeKind::kClient &&
        connection->stream.get_queued_bytes() > kMinBacklogBytes) {
      record_client_backlog(message.size());
    }
  } else if (destination == self_) {
    messages_to_self_.emplace_back(message);
  } else if (Attempt* attempt = request_attempt(link)) {
    if (attempt->frames.get_size() > limit) return fail_attempt(link, make_overflow_error(limit));
    append_frame(attempt->frames, message);
  }
}

void TlsNetwork::open_connection(NodeId node, TrafficClass traffic_class) {
  if (!is_connected(node, traffic_class)) request_attempt(make_link(node, traffic_class));
}

bool TlsNetwork::is_connected(NodeId node, TrafficClass traffic_class) const {
  return established_links_.contains(make_link(node, traffic_class)) || node == self_;
}

bool TlsNetwork::is_stalled(NodeId node, Nanoseconds duration_ns) const {
  if (self_.kind != NodeKind::kServer || node.kind != NodeKind::kServer)
    return is_link_stalled({node, TrafficClass::kClient}, duration_ns);
  return is_link_stalled({node, TrafficClass::kShard}, duration_ns) ||
         is_link_stalled({node, TrafficClass::kForward}, duration_ns);
}

bool TlsNetwork::is_link_stalled(const Link& link, Nanoseconds duration_ns) const {
  TlsConnection* connection = find_connection(link);
  if (connection == nullptr) {
    const auto entry = attempts_.find(link);
    if (entry == attempts_.end() || entry->second.wait == nullptr) return false;
    connection = entry->second.connection;
    // The wait begins later than the send from which the caller counts `duration_ns`.
    if (connection == nullptr) return entry->second.wait->is_overdue(duration_ns / 2);
  }
  return is_connection_stalled(connection->stream.get_descriptor(), duration_ns,
                               connection->send_progress);
}

Nanoseconds TlsNetwork::get_min_round_trip_ns(NodeId server) const {
  const TlsConnection* connection = find_connection({server, TrafficClass::kClient});
  return connection == nullptr ? 0 : connection->min_round_trip_ns;
}

std::string TlsNetwork::get_client_address(NodeId client) const {
  const TlsConnection* connection = find_connection({client, TrafficClass::kClient});
  return connection == nullptr ? "" : connection->stream.get_peer_address();
}

void TlsNetwork::disconnect_client(NodeId client, const std::string& cause) {
  if (TlsConnection* connection = find_connection({client, TrafficClass::kClient})) {
    close_with_notice(*connection, ConnectionError(cause));
  }
}

size_t TlsNetwork::get_queued_bytes(NodeId node, TrafficClass traffic_class) const {
  const Link link = make_link(node, traffic_class);
  if (const auto* connection = find_connection(link)) return connection->stream.get_queued_bytes();
  const auto attempt = attempts_.find(link);
  return attempt == attempts_.end() ? 0 : attempt->second.frames.get_size();
}

void TlsNetwork::set_clients_paused(bool is_paused) { connections_.set_clients_paused(is_paused); }

void TlsNetwork::deliver_input(std::span<const epoll_event> events, Process& process) {
  process_ = &process;
  close_expired_connections();
  deliver_failures();  // Before any message on a connection that replaced a failed one.
  for (const std::string& message : std::exchange(messages_to_self_, {})) {
    process.handle_message({self_, Role::kServer}, message);
  }
  connections_.read_connections(events, *this);
  while (!timers_.empty() && timers_.begin()->first <= get_now_ns()) {
    timers_.extract(timers_.begin()).mapped()();
  }
  deliver_failures();
  server_warnings_.finish_turn();
  client_warnings_.finish_turn();
}

Nanoseconds TlsNetwork::flush_output() {
  if (connections_.write_connections() || !failures_.empty() || !messages_to_self_.empty())
    return 0;
  return std::min(get_expiry_deadline_ns(), timers_.empty() ? kNoDeadline : timers_.begin()->first);
}

void TlsNetwork::handle_input(TlsConnection& connection) {
  connection.is_recently_used = true;
  try {
    connection.stream.consume_frames([&](bool is_control, std::string_view body) {
      if (connection.is_closed()) return;
      if (is_control) return handle_control_frame(connection, body);
      if (!connection.peer_hello) throw DecodeError("expected a hello");
      process_->handle_message(connection.peer, body);
    });
  } catch (const DecodeError& error) {
    const std::string cause =
        fmt::format("invalid {}: {}", connection.peer_hello ? "message" : "hello", error.what());
    close_with_notice(connection, ConnectionError(cause, FailureKind::kRejection));
  }
}

void TlsNetwork::handle_failure(TlsConnection& connection, const ConnectionError& error) {
  connections_.close_connection(connection);
  const ConnectionError failure(
      fmt::format("{}: {}", connection.stream.get_peer_address(), error.what()), error.get_kind());
  if (connection.peer_hello) {
    established_links_.erase({connection.peer.node, connection.traffic_class});
    --link_counts_by_key_[connection.peer.key_id];
    failures_.emplace_back(connection.peer.node, failure);
  } else if (const auto link = pending_connections_.extract(&connection).mapped().link) {
    fail_attempt(*link, failure);
  }
}

TlsNetwork::Link TlsNetwork::make_link(NodeId node, TrafficClass traffic_class) const {
  const bool has_client = node.kind == NodeKind::kClient || self_.kind == NodeKind::kClient;
  return {node, has_client ? TrafficClass::kClient : traffic_class};
}

TlsConnection* TlsNetwork::find_connection(const Link& link) const {
  const auto entry = established_links_.find(link);
  return entry == established_links_.end() ? nullptr : entry->second;
}

void TlsNetwork::handle_control_frame(TlsConnection& connection, std::string_view body) {
  const ControlFrame frame = decode_control_frame(body);
  if (const auto* hello = std::get_if<Hello>(&frame)) return handle_hello(connection, *hello);
  const auto& [kind, cause] = std::get<CloseNotice>(frame);
  handle_failure(connection,
                 ConnectionError("closed by the peer: " + replace_unprintable(cause), kind));
}

void TlsNetwork::close_with_notice(TlsConnection& connection, const ConnectionError& error) {
  if (connection.is_closed()) return;
  const std::string cause = replace_unprintable(error.what()).substr(0, kMaxControlFrameSize / 2);
  if (self_.kind != NodeKind::kClient) {
    (connection.peer.role == Role::kServer ? server_warnings_ : client_warnings_)
        .log_warning(fmt::format("closing the connection with {} (key {:016x}): {}",
                                 connection.stream.get_peer_address(), connection.peer.key_id,
                                 cause));
  }
  append_frame(connection.stream.get_output(),
               encode(ControlFrame(CloseNotice{error.get_kind(), cause})), kControlFlag);
  connection.stream.send_output();
  handle_failure(connection, error);
}

void TlsNetwork::deliver_failures() {
  for (const auto& [node, error] : std::exchange(failures_, {})) {
    if (error.is_rejection()) {
      process_->handle_rejection(node, error.what());
    } else {
      process_->handle_disconnect(node, error.what());
    }
  }
}

}  // namespace canopy
