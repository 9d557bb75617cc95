// TlsNetwork: connection attempts, and the Hello exchange that makes a connection a link.
#include <spdlog/spdlog.h>

#include "io/tcp_options.h"
#include "io/tls_network.h"

namespace canopy {
namespace {

constexpr Nanoseconds kMinBackoffNs = 5 * kMillisecond;
constexpr Nanoseconds kMaxBackoffNs = 50 * kMillisecond;
// After an attempt that has cost the peer a TLS handshake.
constexpr Nanoseconds kMaxHandshakeBackoffNs = kSecond;
// In a larger cluster, the attempts of all peers would keep an overloaded machine overloaded. Only
// the few links of replication and control keep the short backoffs.
constexpr size_t kMinLargeNodeCount = 136;
constexpr Nanoseconds kMinTimeoutNs = 900 * kMillisecond;
constexpr Nanoseconds kMaxTimeoutBackoffNs = 8 * kSecond;

}  // namespace

uint16_t TlsNetwork::listen_on(const std::string& address) {
  const auto handle_result = [this](HandshakeResult result) {
    if (auto* socket = std::get_if<SecureSocket>(&result)) {
      add_pending_connection(std::move(*socket), std::nullopt);
    } else if (const auto& error = std::get<ConnectionError>(result); error.is_rejection()) {
      client_warnings_.log_warning(fmt::format("rejected a connection from {}", error.what()));
    }
  };
  return handshake_worker_.listen_on(address, limits_.descriptor_count / 8, handle_result);
}

// Returns nullptr if the node has no address.
TlsNetwork::Attempt* TlsNetwork::request_attempt(const Link& link) {
  if (!addresses_.contains(link.first)) return nullptr;
  const auto [entry, is_new] = attempts_.try_emplace(link);
  if (is_new) {
    const uint64_t id = entry->second.id = next_sequence_++;
    timers_.emplace(backoffs_[link].end_ns, [this, link, id] { start_attempt(link, id); });
  }
  return &entry->second;
}

// Returns nullptr if the attempt has failed, or an incoming connection has superseded it.
TlsNetwork::Attempt* TlsNetwork::find_attempt(const Link& link, uint64_t id) {
  const auto entry = attempts_.find(link);
  return entry != attempts_.end() && entry->second.id == id ? &entry->second : nullptr;
}

void TlsNetwork::start_attempt(const Link& link, uint64_t id) {
  Attempt* started = find_attempt(link, id);
  if (started == nullptr) return;
  const auto handle_result = [this, link, id](HandshakeResult result) {
    Attempt* attempt = find_attempt(link, id);
    if (attempt == nullptr) return;
    if (auto* error = std::get_if<ConnectionError>(&result)) return fail_attempt(link, *error);
    attempt->connection = &add_pending_connection(std::get<SecureSocket>(std::move(result)), link);
    send_hello(*attempt->connection, link);
  };
  started->start_ns = get_now_ns();
  started->wait = handshake_worker_.connect_to(addresses_.at(link.first), handle_result);
}

void TlsNetwork::fail_attempt(const Link& link, const ConnectionError& error) {
  const Attempt attempt = std::move(attempts_.extract(link).mapped());
  TlsConnection* connection = attempt.connection;
  const bool has_timed_out = attempt.wait && get_now_ns() - attempt.start_ns >= kMinTimeoutNs;
  if (connection != nullptr) discard_pending_connection(*connection);
  const bool has_cost_handshake = connection != nullptr || error.is_rejection();
  Backoff& backoff = backoffs_[link];
  Nanoseconds max_backoff_ns = has_cost_handshake ? kMaxHandshakeBackoffNs : kMaxBackoffNs;
  Nanoseconds min_backoff_ns = kMinBackoffNs;
  if (addresses_.size() > kMinLargeNodeCount && link.second != TrafficClass::kReplication &&
      link.second != TrafficClass::kControl) {
    max_backoff_ns = has_timed_out ? kMaxTimeoutBackoffNs : kMaxHandshakeBackoffNs;
    if (has_timed_out) min_backoff_ns = kMaxHandshakeBackoffNs;
  }
  backoff.delay_ns = std::clamp(2 * backoff.delay_ns, min_backoff_ns, max_backoff_ns);
  backoff.end_ns = get_now_ns() + backoff.delay_ns;
  if (error.is_rejection() && self_.kind != NodeKind::kClient) {
    server_warnings_.log_warning(
        fmt::format("cannot connect to {} at {}", format_node(link.first), error.what()));
  }
  failures_.emplace_back(link.first, error);
}

TlsConnection& TlsNetwork::add_pending_connection(SecureSocket socket,
                                                  const std::optional<Link>& link) {
  TlsConnection* connection = &connections_.add_connection(std::move(socket));
  const Nanoseconds deadline_ns = get_now_ns() + limits_.handshake_timeout_ns;
  pending_connections_[connection] = {deadline_ns, link};
  timers_.emplace(deadline_ns, [this, connection] {
    // A later connection may have the same address in memory; it has a later deadline.
    const auto entry = pending_connections_.find(connection);
    if (entry == pending_connections_.end() || entry->second.deadline_ns > get_now_ns()) return;
    close_with_notice(*connection, ConnectionError("timed out waiting for a hello"));
  });
  return *connection;
}

void TlsNetwork::discard_pending_connection(TlsConnection& connection) {
  pending_connections_.erase(&connection);
  connections_.close_connection(connection);
}

void TlsNetwork::send_hello(TlsConnection& connection, const Link& link) {
  const Hello hello{.source = self_,
                    .destination = link.first,
                    .traffic_class = link.second,
                    .incarnation = incarnation_,
                    .sequence = next_sequence_++};
  append_frame(connection.stream.get_output(), encode(ControlFrame(hello)), kControlFlag);
  connections_.schedule_write(connection);
}

void TlsNetwork::handle_hello(TlsConnection& connection, const Hello& hello) {
  if (connection.peer_hello) throw DecodeError("repeated hello");
  if (close_if_expired(connection) || close_if_revoked(connection)) return;
  validate_hello(hello, connection.peer.role, self_);
  const Link link(hello.source, hello.traffic_class);
  if (const std::optional<Link> requested_link = pending_connections_.at(&connection).link) {
    if (link != requested_link) throw DecodeError("answer from another node or traffic class");
  } else if (admit_connection(connection, hello)) {
    send_hello(connection, link);
  } else {
    return;
  }
  establish_link(connection, hello);
}

// Decides whether an incoming connection becomes its link's connection.
bool TlsNetwork::admit_connection(TlsConnection& connection, const Hello& hello) {
  const Link link(hello.source, hello.traffic_class);
  if (TlsConnection* previous = find_connection(link)) {
    if (hello.source.kind == NodeKind::kClient && connection.peer.key_id != previous->peer.key_id) {
      throw DecodeError("the client id is in use by a connection with another key");
    }
    const bool is_abandoned = hello.incarnation == previous->peer_hello->incarnation &&
                              hello.sequence < previous->peer_hello->sequence;
    if (!is_abandoned) handle_failure(*previous, ConnectionError("the peer reconnected"));
    return !is_abandoned;
  }
  if (hello.source.kind == NodeKind::kClient && close_if_over_limit(connection)) return false;
  // If both sides have sent a Hello, the lower node's connection wins. The higher node closes its
  // own when it accepts that one, so neither reports a failure or loses a message.
  const auto attempt = attempts_.find(link);
  return attempt == attempts_.end() || attempt->second.connection == nullptr ||
         hello.source < self_;
}

void TlsNetwork::establish_link(TlsConnection& connection, const Hello& hello) {
  const Link link(hello.source, hello.traffic_class);
  connection.peer.node = hello.source;
  connection.traffic_class = hello.traffic_class;
  connection.peer_hello = hello;
  pending_connections_.erase(&connection);
  established_links_[link] = &connection;
  ++link_counts_by_key_[connection.peer.key_id];
  backoffs_.erase(link);
  const int descriptor = connection.stream.get_descriptor();
  enable_idle_keepalive(descriptor);
  if (self_.kind == NodeKind::kClient) {
    connection.min_round_trip_ns = read_min_round_trip_ns(descriptor);
  } else if (self_.kind == NodeKind::kServer && hello.source.kind == NodeKind::kServer) {
    enlarge_receive_buffer(descriptor);
  }
  if (const auto entry = attempts_.extract(link)) {
    const Attempt& attempt = entry.mapped();
    if (attempt.connection != nullptr && attempt.connection != &connection) {
      discard_pending_connection(*attempt.connection);
    }
    connection.stream.get_output().append(attempt.frames.get_bytes());
    connections_.schedule_write(connection);
  }
}

}  // namespace canopy
