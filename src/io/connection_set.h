// Owns a process's connections, and decides which of them a turn reads and writes.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_set.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "io/event_loop.h"
#include "io/frame_stream.h"
#include "io/receiver_pool.h"
#include "io/sender_pool.h"
#include "io/tcp_options.h"

namespace canopy {

class TlsConnection {
 public:
  TlsConnection(SecureSocket socket, std::string_view root)
      : peer{.role = socket.peer.role, .key_id = socket.peer.key_id, .root = root},
        stream(std::move(socket)) {}

  bool is_closed() const { return is_closed_; }

  // `peer.node` and `traffic_class` take their values from `peer_hello` once that is accepted.
  Peer peer;
  TrafficClass traffic_class = TrafficClass::kControl;
  Nanoseconds min_round_trip_ns = 0;  // Set only in a client.
  bool is_recently_used = true;       // Cleared by TlsNetwork::close_idle_connections.
  SendProgress send_progress;
  std::optional<Hello> peer_hello;
  FrameStream stream;

 private:
  friend class ConnectionSet;

  bool is_closed_ = false;
  bool is_readable_ = false;  // Events are edge-triggered: set until the socket is drained.
  bool has_hangup_ = false;
  bool is_in_read_queue_ = false;
  bool is_in_write_queue_ = false;
};

class ConnectionSet {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void handle_input(TlsConnection& connection) = 0;
    // Must close `connection`.
    virtual void handle_failure(TlsConnection& connection, const ConnectionError& error) = 0;
  };

  ConnectionSet(EventLoop& loop, size_t sender_thread_count);
  ~ConnectionSet();

  // The next call of read_connections visits the new connection.
  TlsConnection& add_connection(SecureSocket socket);
  // The object stays valid until the end of write_connections.
  void close_connection(TlsConnection& connection);

  void set_clients_paused(bool is_paused) { are_clients_paused_ = is_paused; }
  // Call it after adding output to the stream.
  void schedule_write(TlsConnection& connection) {
    if (std::exchange(connection.is_in_write_queue_, true)) return;
    write_queues_[static_cast<size_t>(connection.traffic_class)].push_back(&connection);
  }

  // Reads the classes in order, each in round-robin order and within its own time budget.
  void read_connections(std::span<const epoll_event> events, Handler& handler);
  // Writes the classes in order. Returns whether input or output remains for an immediate turn.
  bool write_connections();

 private:
  bool has_pending_input(size_t class_index) const;
  void schedule_read(TlsConnection& connection);
  void read_classes(size_t begin_index, size_t end_index, Handler& handler);
  void read_class(size_t class_index, Handler& handler);
  bool should_use_receivers();
  void read_clients_with_receivers(Handler& handler);
  // `receive_input` is FrameStream::receive_input with a buffer of `max_size` bytes. Returns false
  // if it has returned std::nullopt.
  bool read_connection(TlsConnection& connection, size_t max_size, Handler& handler,
                       absl::FunctionRef<std::optional<size_t>()> receive_input);
  bool should_use_senders();
  // Returns whether output remains for an immediate turn.
  bool write_connection(TlsConnection& connection, bool may_use_senders);
  void destroy_closed_connections();

  EventLoop& loop_;
  absl::node_hash_set<std::string> roots_;  // Peer::root outlives its connection.
  absl::flat_hash_set<std::unique_ptr<TlsConnection>> connections_;
  std::vector<TlsConnection*> closed_connections_;
  std::array<std::deque<TlsConnection*>, kTrafficClassCount> read_queues_;
  std::array<std::deque<TlsConnection*>, kTrafficClassCount> write_queues_;
  std::vector<char> receive_buffer_;
  bool are_clients_paused_ = false;
  bool has_deferred_requests_ = false;  // The last turn read no class after kReplication.

  std::unique_ptr<ReceiverPool> receivers_;  // Null until the first use.
  const size_t receiver_thread_count_;
  SenderPool senders_;
  std::vector<FrameStream*> background_streams_;  // Of the current call of write_connections.
  Nanoseconds total_idle_ns_ = 0;  // Of the loop, at the last call of write_connections.
};

}  // namespace canopy
