// What the components of a shard's primary share.
#pragma once

#include <string_view>

#include "base/check.h"
#include "base/ids.h"
#include "channel/turn_budget.h"
#include "model/admin_messages.h"
#include "model/capacity.h"
#include "model/client_messages.h"
#include "model/record_version.h"
#include "runtime/environment.h"
#include "storage/logged_store.h"

namespace canopy {

// Implements output commit: holds each message until the mutations of its turn and of all earlier
// turns are durable on a majority, and a majority has confirmed the epoch after that turn. Messages
// are released in order, or dropped if the primary is deposed or the destination is unreachable.
class ShardOutput {
 public:
  virtual ~ShardOutput() = default;
  // Delivers `payload` to Shard::handle_shard_messages on the primary of `shard`, in a later turn.
  // `shard` may be the sender, or another shard of the same process.
  virtual void send_to_shard(ShardId shard, std::string_view payload) = 0;
  // The same, but exempt from output commit, so it overtakes held messages and may come from a
  // deposed primary. Only for messages that no answer depends on.
  virtual void send_without_commit(ShardId shard, std::string_view payload) {
    send_to_shard(shard, payload);
  }
  // Like send_without_commit, for a payload of client requests. It is not ordered with other
  // payloads, and does not delay them at an overloaded receiver.
  virtual void forward_requests(ShardId shard, std::string_view payload) {
    send_without_commit(shard, payload);
  }
  // `message` is complete, MessageType included.
  virtual void send_to_client(const ClientRoute& route, std::string_view message) = 0;
  // The same through `route.entry_server`. That adds a hop, but shares packets with the other
  // messages for that server.
  virtual void relay_to_client(const ClientRoute& route, std::string_view message) {
    send_to_client(route, message);
  }
  // Like send_to_client, but exempt from output commit. Only for a message that carries no result.
  virtual void reply_without_commit(const ClientRoute& route, std::string_view message) {
    send_to_client(route, message);
  }
  // While paused, no message of type kClientReply is released. Takes effect at once.
  virtual void set_replies_paused(bool /*is_paused*/) {}
  // For the result of a read that has seen only committed state. It waits only for the confirmation
  // of the epoch, so it overtakes held messages, and it may be delivered twice.
  virtual void send_read_reply(const ClientRoute& route, std::string_view message) {
    send_to_client(route, message);
  }
  // The current turn changes which keys the shard owns.
  virtual void record_ownership_change() {}
  // Whether every such turn is known to be committed, so that no failover can undo a row.
  virtual bool is_ownership_committed() const { return false; }
  // The same two for the changes that give the shard a range, or a new generation of one.
  virtual void record_acquisition() {}
  virtual bool are_acquisitions_committed() const { return false; }
  // Another shard's message contradicts this primary's state. That is expected of a deposed
  // primary, whose successor has changed the state. Otherwise one of the shards has lost committed
  // entries. So the turn is undone, and the shard stops and logs kConflictKey, which commits only
  // if the primary is not deposed.
  virtual void report_conflict(std::string details) { CHECK_INVARIANT(false, "{}", details); }
  // Of the last entry before the current turn, or a lower one.
  virtual uint64_t get_last_log_index() const { return 0; }
  // The recent mean time for which output commit has held a turn's replies.
  virtual Nanoseconds get_commit_latency_ns() const { return 0; }
  // Whether so many bytes are waiting for `client` that it should get no further large reply.
  virtual bool has_reply_backlog(NodeId /*client*/) const { return false; }

  // These call the Network at once.
  virtual std::string get_client_address(NodeId /*client*/) const { return {}; }
  virtual void disconnect_client(NodeId /*client*/, const std::string& /*cause*/) {}
};

// The first interval of a RetransmitTimer.
inline constexpr Nanoseconds kRetransmitIntervalNs = 40 * kMillisecond;

struct ShardContext {
  ShardId shard = 0;
  Epoch epoch = 0;
  uint32_t shard_count = 0;
  uint64_t random_seed = 0;
  Nanoseconds retransmit_interval_ns = kRetransmitIntervalNs;
  const Clock& clock;
  LoggedStore& store;
  ShardOutput& output;
  TurnBudget budget;
  ShardCounters counters;
  CapacityLevel capacity_level = CapacityLevel::kNormal;
  Nanoseconds commit_stall_ns = 0;  // See Primary::get_commit_stall_ns.
  std::function<uint64_t()> estimate_entry_count = [] { return 0; };  // See Balancer.
  RetainedSnapshots snapshots = {};                                   // See SnapshotParticipant.

  const StateStore& get_state() const { return store.get_state(); }
};

}  // namespace canopy
