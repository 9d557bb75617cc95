// The mounts that wait for a write capability. See journal/write-capabilities.md.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "channel/shard_context.h"
#include "model/capability_messages.h"

namespace canopy {

// Keeps a request from overtaking an earlier one with which it conflicts, and tells the first
// waiters of a file when to repeat their calls. Grants nothing and logs nothing: a waiter that a
// failover or a move has dropped repeats its call after its retry delay.
class CapabilityWaiters {
 public:
  // The first waiters repeat their recalls, and find out whether a holder's session has ended.
  static constexpr Nanoseconds kFirstRetryDelayNs = 100 * kMillisecond;

  explicit CapabilityWaiters(const ShardContext& context) : context_(context) {}

  // Whether a waiter that has arrived before `registration` conflicts with `requested`.
  bool has_earlier_conflict(uint64_t inode_number, const Registration& registration,
                            Capability requested) const;
  // What the first waiter needs of a holder of `held`, or std::nullopt if none conflicts.
  std::optional<ByteInterval> find_recalled_range(uint64_t inode_number, Capability held) const;
  bool has_waiters(uint64_t inode_number) const { return queues_.contains(inode_number); }
  // A repeated call keeps its position. Returns the retry delay.
  Nanoseconds add_waiter(uint64_t inode_number, const ClientRoute& route,
                         const Registration& registration, Capability requested,
                         const ByteInterval& range);
  void remove_waiter(uint64_t inode_number, const Registration& registration);
  // Follows each change of the queue or of the capabilities of `writers`, which the file has.
  void notify_waiters(uint64_t inode_number, const std::vector<Writer>& writers);
  void send_notice(const ClientRoute& route, const Registration& recipient,
                   const MountNotice& notice) const;
  // Drops the waiters that have not repeated their calls. Returns the time of the next call.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct Waiter {
    ClientRoute route;
    Registration registration;
    Capability requested = Capability::kNone;
    ByteInterval range;
    Nanoseconds expiry_ns = 0;
    bool is_notified = false;  // Since its last call.
  };

  const ShardContext& context_;
  absl::btree_map<uint64_t, std::deque<Waiter>> queues_;  // By inode number; none is empty.
  size_t waiter_count_ = 0;
  Nanoseconds next_expiry_ns_ = 0;
};

}  // namespace canopy
