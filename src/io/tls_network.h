// Network over TCP with mutual TLS 1.3. See docs/security.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "io/connection_set.h"
#include "io/event_loop.h"
#include "io/handshake_worker.h"
#include "io/tls_context.h"
#include "io/warning_limiter.h"
#include "runtime/environment.h"

namespace canopy {

// Returns a client's NodeId with a random index. Each TlsNetwork needs its own.
NodeId make_client_node();

// Returns the soft RLIMIT_NOFILE.
size_t get_descriptor_limit();
// Sets the soft RLIMIT_NOFILE to the hard one.
void raise_descriptor_limit();

struct NetworkLimits {
  // Clients are refused once connections use 3/4 of this, or 13/16 if their key has few
  // connections. Handshakes may use 1/8, and the rest remains for files and for further connections
  // with servers.
  size_t descriptor_count = get_descriptor_limit();
  // Applies to the TLS handshake, and again to the exchange of Hello frames.
  Nanoseconds handshake_timeout_ns = 10 * kSecond;
  // Sending to a node for which more than this is queued resets the connection.
  size_t client_queue_bytes = 64 << 20;
  size_t server_queue_bytes = 256 << 20;
  // While more is queued for all clients together, those with the longest queues are disconnected.
  size_t total_client_queue_bytes = 128 << 20;
  // A client with more connections closes those that were unused for `idle_timeout_ns` to twice as
  // long, until it has this many. The rest of the descriptors are the application's.
  size_t retained_connection_count = std::max<size_t>(256, descriptor_count / 4);
  Nanoseconds idle_timeout_ns = 60 * kSecond;
  // Threads that take over encryption and send calls while the loop is saturated. Servers set it;
  // a client sends too little to gain from them. See journal/network-threads.md.
  size_t sender_thread_count = 0;
};

// Two nodes share one connection per class, whichever of them opened it. Each side uses at most one
// at a time and both switch in the same order, so no message overtakes another across a reconnect.
//
// Not thread-safe: call it from the loop's thread, or while the loop is not running. It calls the
// Process only at the start of a turn, never from inside one of the public methods.
class TlsNetwork final : public Network, private EventSource, private ConnectionSet::Handler {
 public:
  TlsNetwork(EventLoop& loop, const TlsContext& context, NodeId self,
             const NetworkLimits& limits = {});
  ~TlsNetwork() override;

  // Accepts connections of all classes on `address` and returns its port, which the kernel picks
  // if it is 0. Throws std::runtime_error.
  uint16_t listen_on(const std::string& address);

  // Closes the connections that were opened to a previous address.
  void set_address(NodeId node, const std::string& address) override;
  // Drops a message to a node that has neither a connection nor an address.
  void send(NodeId destination, TrafficClass traffic_class, std::string_view message) override;
  void open_connection(NodeId node, TrafficClass traffic_class) override;
  bool is_connected(NodeId node, TrafficClass traffic_class) const override;
  bool is_stalled(NodeId node, Nanoseconds duration_ns) const override;
  Nanoseconds get_min_round_trip_ns(NodeId server) const override;
  std::string get_client_address(NodeId client) const override;
  void disconnect_client(NodeId client, const std::string& cause) override;
  size_t get_queued_bytes(NodeId node, TrafficClass traffic_class) const override;
  void set_clients_paused(bool is_paused) override;
  void set_revoked_keys(const std::vector<uint64_t>& key_ids) override;

 private:
  using Link = std::pair<NodeId, TrafficClass>;

  // An attempt to connect, from the first request until it succeeds or fails.
  struct Attempt {
    uint64_t id = 0;
    ByteQueue frames;                     // Sent once the link is established.
    TlsConnection* connection = nullptr;  // Set once the Hello has been sent.
    std::shared_ptr<PeerWait> wait;       // Set once the backoff has ended.
    Nanoseconds start_ns = 0;             // The same.
  };
  struct Backoff {
    Nanoseconds delay_ns = 0;
    Nanoseconds end_ns = 0;
  };
  // A connection on which no Hello has been accepted.
  struct PendingConnection {
    Nanoseconds deadline_ns = 0;
    std::optional<Link> link;  // Set on the initiator's side.
  };

  void deliver_input(std::span<const epoll_event> events, Process& process) override;
  Nanoseconds flush_output() override;
  bool is_link_stalled(const Link& link, Nanoseconds duration_ns) const;
  void handle_input(TlsConnection& connection) override;
  void handle_failure(TlsConnection& connection, const ConnectionError& error) override;

  Link make_link(NodeId node, TrafficClass traffic_class) const;
  TlsConnection* find_connection(const Link& link) const;
  Nanoseconds get_now_ns() const { return loop_.get_clock().get_monotonic_ns(); }
  void handle_control_frame(TlsConnection& connection, std::string_view body);
  void close_with_notice(TlsConnection& connection, const ConnectionError& error);
  void deliver_failures();

  // Limits on keys and clients, in tls_network_clients.cc. The first three return whether they
  // closed `connection`.
  bool close_if_expired(TlsConnection& connection);
  bool close_if_revoked(TlsConnection& connection);
  bool close_if_over_limit(TlsConnection& connection);
  void close_expired_connections();
  Nanoseconds get_expiry_deadline_ns() const;
  void close_idle_connections();  // In a client. Schedules its next call.
  void record_client_backlog(size_t byte_count);
  void close_longest_client_queues();
  std::vector<TlsConnection*> list_client_connections() const;

  // Connection establishment, in tls_network_setup.cc.
  Attempt* request_attempt(const Link& link);
  Attempt* find_attempt(const Link& link, uint64_t id);
  void start_attempt(const Link& link, uint64_t id);
  void fail_attempt(const Link& link, const ConnectionError& error);
  TlsConnection& add_pending_connection(SecureSocket socket, const std::optional<Link>& link);
  void discard_pending_connection(TlsConnection& connection);
  void send_hello(TlsConnection& connection, const Link& link);
  void handle_hello(TlsConnection& connection, const Hello& hello);
  bool admit_connection(TlsConnection& connection, const Hello& hello);
  void establish_link(TlsConnection& connection, const Hello& hello);

  EventLoop& loop_;
  const NodeId self_;
  const NetworkLimits limits_;
  const uint64_t incarnation_;
  uint64_t next_sequence_ = 0;  // For Hello frames and attempt ids.
  Process* process_ = nullptr;  // Set by deliver_input.

  // Separate, so that clients and strangers cannot suppress the warnings about servers.
  WarningLimiter server_warnings_{loop_.get_clock()};
  WarningLimiter client_warnings_{loop_.get_clock()};
  std::vector<uint64_t> revoked_key_ids_;
  int64_t next_expiry_seconds_ = INT64_MAX;  // At most the Unix time at which any link expires.
  absl::flat_hash_map<uint64_t, size_t> link_counts_by_key_;
  size_t unchecked_backlog_bytes_ = 0;  // Added since close_longest_client_queues.

  ConnectionSet connections_;
  absl::flat_hash_map<NodeId, std::string> addresses_;
  absl::flat_hash_map<Link, TlsConnection*> established_links_;
  absl::flat_hash_map<Link, Attempt> attempts_;  // Of links that are not established.
  absl::flat_hash_map<Link, Backoff> backoffs_;
  absl::flat_hash_map<TlsConnection*, PendingConnection> pending_connections_;
  std::multimap<Nanoseconds, std::function<void()>> timers_;
  std::vector<std::pair<NodeId, ConnectionError>> failures_;  // Not yet reported to the Process.
  std::vector<std::string> messages_to_self_;
  HandshakeWorker handshake_worker_;
};

}  // namespace canopy
