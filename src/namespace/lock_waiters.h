// The blocked lock calls of mounts. See journal/many-mounts.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "channel/shard_context.h"
#include "model/mount_messages.h"

namespace canopy {

// Tells waiters, in the order of their arrival, when to repeat SetFileLock. Grants nothing and logs
// nothing: a waiter that a failover or a move has dropped repeats its call after its retry delay.
class LockWaiters {
 public:
  explicit LockWaiters(const ShardContext& context) : context_(context) {}

  // `call` has met a conflict. A repeated call keeps its position. Returns the retry delay.
  Nanoseconds add_waiter(uint64_t inode_number, const ClientRoute& route, const SetFileLock& call);
  void remove_waiter(uint64_t inode_number, NodeId client, uint64_t wait_id);
  // The file's locks have changed. `locks` may lack some of those that it has now.
  void handle_lock_change(uint64_t inode_number, const std::vector<FileLock>& locks);
  // Returns the time of the next call.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  using WaiterId = std::pair<uint64_t, uint64_t>;  // The client's index and SetFileLock::wait_id.

  struct Waiter {
    ClientRoute route;
    uint64_t wait_id = 0;
    FileLock lock;
    uint64_t change_count = 0;  // Of the queue, at the last conflict.
    Nanoseconds expiry_ns = 0;
    bool is_notified = false;  // Since the last conflict.
  };

  struct Queue {
    absl::btree_map<uint64_t, Waiter> waiters;  // By ticket.
    absl::flat_hash_map<WaiterId, uint64_t> tickets;
    uint64_t last_ticket = 0;
    uint64_t change_count = 0;
  };

  struct Notification {
    Nanoseconds deadline_ns = 0;
    uint64_t inode_number = 0;
    WaiterId waiter;
  };

  void notify_waiters(uint64_t inode_number, const std::vector<FileLock>& locks);
  void expire_waiters(Nanoseconds now_ns);

  const ShardContext& context_;
  absl::flat_hash_map<uint64_t, Queue> queues_;  // By inode number; none is empty.
  size_t waiter_count_ = 0;
  std::deque<Notification> notifications_;  // Oldest first.
  Nanoseconds next_expiry_ns_ = 0;
};

}  // namespace canopy
