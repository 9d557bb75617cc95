// Records what suspended tasks and blocked queries wait for. It runs nothing itself, and all of its
// state is volatile.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <optional>
#include <vector>

#include "transaction/writer_queues.h"

namespace canopy {

// The key of kShardAnswered is an encoded ShardId.
enum class KeyEvent : uint8_t { kUnlocked, kGrantReleased, kCompleted, kShardAnswered };

// The waiters for the reply to a grant request or a probe, or for the end of a write pause.
struct RemoteWait {
  std::optional<TransactionId> blocker;  // The oldest lock holder reported to delay the reply.
  std::vector<Waiter> lock_holders;
  std::vector<Waiter> others;

  bool has_waiters() const { return !lock_holders.empty() || !others.empty(); }
};

// Names a grant request or a probe, across its retransmissions.
struct QueryId {
  KeyedType type = KeyedType::kProbe;
  ShardId requester = 0;
  Ticket ticket;
  std::string key;  // That it is addressed to.

  auto operator<=>(const QueryId&) const = default;
};

class Scheduler {
 public:
  Scheduler(const ShardContext& context, KeyRouter& router) : context_(context), router_(router) {}

  // Makes `waiter` ready at `event`, or when `key` leaves the shard. Only kCompleted has a
  // `request`.
  void wait_for_event(KeyEvent event, std::string_view key, Waiter waiter,
                      const RequestId& request = {});
  // Instead of a wait for kUnlocked; see WriterQueues.
  void queue_writer(std::string_view key, Waiter waiter) { writers_.add_writer(key, waiter); }
  void wait_until(Nanoseconds deadline_ns, Waiter waiter) { timers_.emplace(deadline_ns, waiter); }
  void make_ready(Waiter waiter) { ready_.insert(waiter); }
  // Considers only the waiters for events.
  void erase_waiters(WaiterPredicate is_stale);
  // Puts the query into the router's local queue when `locked_key` is unlocked or leaves the shard.
  // A retransmission adds nothing, and a query that is no longer retransmitted expires.
  void block_query(std::string_view locked_key, QueryId id, std::string body);

  void notify_event(KeyEvent event, std::string_view key, const RequestId& request = {});
  void notify_lock(std::string_view key) { writers_.notify_lock(key); }
  // A task that was queued as a writer of `key` has decided.
  void notify_decision(std::string_view key) { writers_.notify_decision(key); }
  // Releases the queries that block_query has stored under the missing `slot`.
  void release_blocked_queries(std::string_view slot);
  void notify_export(const KeyRange& range);
  void notify_reply(RemoteWait& wait);
  // Lock holders become ready, to apply wait-die to `blocker`.
  void notify_blocker(RemoteWait& wait, const TransactionId& blocker);
  // Makes the waiters ready whose deadline has passed, and expires blocked queries.
  void notify_time(Nanoseconds now_ns);

  bool has_ready_waiters() const { return !ready_.empty() || writers_.has_admitted_writers(); }
  // Removes the ready waiter of the oldest transaction. Queued writers go last, because they would
  // block the others again.
  WaitId take_ready_waiter();
  // Call once no waiter is ready. Returns whether it has added to the router's local queue.
  bool release_overtaken_queries();
  Nanoseconds get_next_deadline() const {
    return std::min(timers_.empty() ? kNoDeadline : timers_.begin()->first,
                    writers_.get_next_deadline());
  }
  size_t count_blocked_queries() const;

 private:
  struct BlockedQuery {
    std::string body;
    bool is_retransmitted = true;  // Since the last scan for expired queries.
  };
  using BlockedQueries = absl::btree_map<QueryId, BlockedQuery>;
  using RequestWaiters = absl::btree_map<RequestId, std::vector<Waiter>>;
  template <typename Value>
  using KeyMap = absl::btree_map<std::string, Value, std::less<>>;

  void make_all_ready(std::vector<Waiter>& waiters);
  void release_queries(const BlockedQueries& queries);
  void expire_queries(Nanoseconds now_ns);

  const ShardContext& context_;
  KeyRouter& router_;
  std::array<KeyMap<RequestWaiters>, 4> waiters_by_event_;
  WriterQueues writers_{context_};
  std::vector<BlockedQueries> overtaken_queries_;
  KeyMap<BlockedQueries> blocked_queries_;  // By locked key.
  absl::btree_multimap<Nanoseconds, Waiter> timers_;
  absl::btree_set<Waiter> ready_;
  Nanoseconds next_expiry_scan_ns_ = 0;
};

}  // namespace canopy
