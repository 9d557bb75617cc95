// The interfaces through which protocol code reaches the outside world. src/io implements them
// with system calls, tests/simulation deterministically. One thread makes all calls of a process.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace canopy {

class Clock {
 public:
  virtual ~Clock() = default;
  virtual Nanoseconds get_monotonic_ns() const = 0;
  // Time since 1970. May jump in either direction.
  virtual Nanoseconds get_wall_ns() const = 0;
  // The latest time that it may be. Exceeds get_wall_ns while the clock's sources disagree.
  virtual Nanoseconds get_latest_wall_ns() const { return get_wall_ns(); }
  // Total time that the event loop has spent working, as opposed to waiting for events.
  virtual Nanoseconds get_busy_ns() const = 0;
};

// The role in the certificate that a peer authenticated with. Controllers use kServer.
enum class Role : uint8_t { kServer, kAdministrator, kClient };

struct Peer {
  NodeId node;  // Only Role::kServer can present a kind other than NodeKind::kClient.
  Role role = Role::kClient;
  uint64_t key_id = 0;
  // The handle of the directory that the key is confined to, or empty. Lives as long as the
  // Network.
  std::string_view root;
};

// Each class has its own connection between two servers; a turn reads them in this order.
// All traffic from or to a client process is kClient. kForward carries the client requests that
// shards forward, so that their backlog delays no kShard message.
enum class TrafficClass : uint8_t {
  kControl = 0,
  kReplication = 1,
  kShard = 2,
  kForward = 3,
  kBulk = 4,
  kClient = 5
};
inline constexpr size_t kTrafficClassCount = static_cast<size_t>(TrafficClass::kClient) + 1;

inline constexpr size_t kMaxClientMessageSize = 256 << 10;  // From a client process.
inline constexpr size_t kMaxServerMessageSize = 64 << 20;   // From a server or a controller.

// Message transport. Messages of one sender, destination and class arrive in order and at most
// once. Any of them can be lost when a connection fails.
class Network {
 public:
  virtual ~Network() = default;
  // Sets the "host:port" of a server or a controller.
  virtual void set_address(NodeId node, const std::string& address) = 0;
  // Copies `message` to a send buffer that is flushed at the end of the turn. Connects to a server
  // or a controller on demand; drops a message to a client that is not connected.
  virtual void send(NodeId destination, TrafficClass traffic_class, std::string_view message) = 0;
  // A hint to connect to a server or a controller ahead of the first `send`.
  virtual void open_connection(NodeId /*node*/, TrafficClass /*traffic_class*/) {}
  // Whether an authenticated connection is established.
  virtual bool is_connected(NodeId node, TrafficClass traffic_class) const = 0;
  // Whether a connection of class kClient, or between servers kShard or kForward, waits for the
  // peer's part of its handshake, or holds data although the peer's machine has acknowledged
  // nothing for `duration_ns`. The machine of a paused or overloaded process still acknowledges. A
  // send after an idle period also makes it true for one round trip, so a caller confirms it
  // `duration_ns` later, with twice that duration.
  virtual bool is_stalled(NodeId /*node*/, Nanoseconds /*duration_ns*/) const { return false; }
  // In a client, the shortest round trip while it connected to `server`; 0 if it is not connected.
  virtual Nanoseconds get_min_round_trip_ns(NodeId /*server*/) const { return 0; }
  // The "host:port" from which `client` is connected, or empty.
  virtual std::string get_client_address(NodeId /*client*/) const { return {}; }
  // Closes the connection, if any. The client may connect again.
  virtual void disconnect_client(NodeId /*client*/, const std::string& /*cause*/) {}
  // Bytes passed to `send` that the transport has not yet written.
  virtual size_t get_queued_bytes(NodeId node, TrafficClass traffic_class) const = 0;
  // While paused, messages from clients stay in their sockets (TCP backpressure).
  virtual void set_clients_paused(bool is_paused) = 0;
  // Closes and refuses the connections of the client and administrator keys in sorted `key_ids`.
  virtual void set_revoked_keys(const std::vector<uint64_t>& /*key_ids*/) {}
};

// A server, controller or client. Its event loop runs in turns: it delivers a bounded amount of
// input (messages, disk and etcd completions), calls `finish_turn`, and flushes the send buffers.
class Process {
 public:
  virtual ~Process() = default;
  // `message` is valid during the call. If this throws DecodeError, the transport reports the
  // cause to the peer and closes the connection.
  virtual void handle_message(const Peer& sender, std::string_view message) = 0;
  // A connection with `node` was closed, reset or refused; messages may have been lost.
  virtual void handle_disconnect(NodeId node, std::string_view cause) = 0;
  // Called instead of handle_disconnect when a new connection would fail alike: a wrong key,
  // another cluster or protocol version, a malformed or oversized message.
  virtual void handle_rejection(NodeId node, std::string_view cause) {
    handle_disconnect(node, cause);
  }
  // Runs timers and emits batched output. Returns the monotonic time by which the next turn must
  // start even without input; a time in the past requests one at once.
  virtual Nanoseconds finish_turn() = 0;
  // Whether enough requests overlap that delaying the next turn would batch them. The delay would
  // only slow down a few sequential clients.
  virtual bool has_concurrent_load() const { return false; }
  // How far apart turns may be if the host has no CPU time to spare. Larger batches then shorten
  // the wait for a CPU by more than they add.
  virtual Nanoseconds get_max_turn_interval_ns() const { return 0; }
  // The monotonic time until which the loop should busy-poll if cores are idle; see PollPolicy.
  virtual Nanoseconds get_poll_deadline_ns() const { return 0; }
};

}  // namespace canopy
