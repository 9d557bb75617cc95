// TlsNetwork: expired and revoked keys, and the limits that apply to all clients together.
#include <absl/algorithm/container.h>

#include "io/tls_network.h"

namespace canopy {
namespace {

// A key with fewer connections may use a reserve, so that one key cannot lock the others out.
constexpr size_t kReservedLinkCountPerKey = 4;

// The loop's timeout does not follow a step of the wall clock, nor count a suspension.
constexpr int64_t kMaxExpiryCheckIntervalSeconds = 60;

size_t get_queue_size(const TlsConnection* connection) {
  return connection->stream.get_queued_bytes();
}

}  // namespace

void TlsNetwork::set_revoked_keys(const std::vector<uint64_t>& key_ids) {
  if (key_ids == revoked_key_ids_) return;
  revoked_key_ids_ = key_ids;
  for (TlsConnection* connection : list_client_connections()) close_if_revoked(*connection);
}

bool TlsNetwork::close_if_expired(TlsConnection& connection) {
  const CertificateExpiry& expiry = connection.stream.get_expiry();
  if (!expiry.has_passed()) {
    next_expiry_seconds_ = std::min(next_expiry_seconds_, expiry.unix_seconds);
    return false;
  }
  close_with_notice(connection, ConnectionError(format_expiry(expiry), FailureKind::kRejection));
  return true;
}

void TlsNetwork::close_expired_connections() {
  if (loop_.get_clock().get_wall_ns() / kSecond < next_expiry_seconds_) return;
  next_expiry_seconds_ = INT64_MAX;
  for (const auto& [link, connection] :
       std::vector(established_links_.begin(), established_links_.end())) {
    close_if_expired(*connection);
  }
}

Nanoseconds TlsNetwork::get_expiry_deadline_ns() const {
  const Nanoseconds wall_ns = loop_.get_clock().get_wall_ns();
  const int64_t check_seconds =
      std::min(next_expiry_seconds_, wall_ns / kSecond + kMaxExpiryCheckIntervalSeconds);
  return get_now_ns() + (check_seconds * kSecond - wall_ns);
}

bool TlsNetwork::close_if_revoked(TlsConnection& connection) {
  const Peer& peer = connection.peer;
  if (peer.role == Role::kServer || !absl::c_binary_search(revoked_key_ids_, peer.key_id)) {
    return false;
  }
  close_with_notice(connection, ConnectionError(fmt::format("key {:016x} is revoked", peer.key_id),
                                                FailureKind::kRejection));
  return true;
}

bool TlsNetwork::close_if_over_limit(TlsConnection& connection) {
  const size_t limit = limits_.descriptor_count / 4 * 3;
  const bool has_reserve = link_counts_by_key_[connection.peer.key_id] < kReservedLinkCountPerKey;
  if (established_links_.size() < limit + (has_reserve ? limits_.descriptor_count / 16 : 0)) {
    return false;
  }
  close_with_notice(connection,
                    ConnectionError(fmt::format(
                        "too many connections: the limit is {}, 3/4 of RLIMIT_NOFILE", limit)));
  return true;
}

void TlsNetwork::close_idle_connections() {
  timers_.emplace(get_now_ns() + limits_.idle_timeout_ns, [this] { close_idle_connections(); });
  for (const auto& [link, connection] :
       std::vector(established_links_.begin(), established_links_.end())) {
    if (!std::exchange(connection->is_recently_used, false) &&
        established_links_.size() > limits_.retained_connection_count) {
      handle_failure(*connection, ConnectionError("closed because it was idle"));
    }
  }
}

// The total is computed only now and then, because a running sum would cost every write.
void TlsNetwork::record_client_backlog(size_t byte_count) {
  unchecked_backlog_bytes_ += byte_count;
  if (unchecked_backlog_bytes_ < limits_.total_client_queue_bytes / 8) return;
  unchecked_backlog_bytes_ = 0;
  close_longest_client_queues();
}

void TlsNetwork::close_longest_client_queues() {
  std::vector<TlsConnection*> connections = list_client_connections();
  size_t total_bytes = 0;
  for (const TlsConnection* connection : connections) total_bytes += get_queue_size(connection);
  if (total_bytes <= limits_.total_client_queue_bytes) return;
  absl::c_sort(connections, [](const TlsConnection* left, const TlsConnection* right) {
    return get_queue_size(left) < get_queue_size(right);
  });
  const ConnectionError error(
      fmt::format("the peer is not reading, and over {} bytes are queued for all clients",
                  limits_.total_client_queue_bytes));
  for (; total_bytes > limits_.total_client_queue_bytes; connections.pop_back()) {
    total_bytes -= get_queue_size(connections.back());
    close_with_notice(*connections.back(), error);
  }
}

std::vector<TlsConnection*> TlsNetwork::list_client_connections() const {
  std::vector<TlsConnection*> connections;
  for (const auto& [link, connection] : established_links_) {
    if (link.first.kind == NodeKind::kClient) connections.push_back(connection);
  }
  return connections;
}

}  // namespace canopy
