// The sharer's side of grants: valid copies of other shards' records. Volatile.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <map>

#include "channel/retransmit_timer.h"
#include "channel/shard_transport.h"
#include "transaction/change_tracker.h"
#include "transaction/grant_messages.h"
#include "transaction/scheduler.h"

namespace canopy {

class GrantCache {
 public:
  GrantCache(ShardTransport& transport, Scheduler& scheduler, ChangeTracker& changes,
             size_t capacity)
      : transport_(transport), scheduler_(scheduler), changes_(changes), capacity_(capacity) {}

  // Returns std::nullopt without a grant.
  std::optional<std::string_view> find_value(std::string_view key) {
    const auto found = grants_by_key_.find(key);
    if (found == grants_by_key_.end()) return std::nullopt;
    found->second->is_used = true;
    return found->second->value;
  }
  size_t get_grant_count() const { return grants_.size(); }

  // Requests a grant unless a request is outstanding. Requires that none is cached.
  RemoteWait& fetch_grant(std::string_view key, bool is_prefetch);
  // Requests a grant unless this shard owns `key` or has a grant of it.
  void prefetch_grant(std::string_view key);
  // Caches a record that this shard is about to export, unless it is cached or being fetched. The
  // caller must add the returned ticket to the record's sharer set in this turn.
  std::optional<Ticket> add_local_grant(std::string_view key, std::string_view value);
  // Releases the grant of `key`, which is being fetched, shortly after its arrival. Its writers
  // would otherwise depend on this shard for good.
  void schedule_release(std::string key);
  void release_all_grants();
  void erase_waiters(WaiterPredicate is_stale);

  void handle_reply(const GrantReply& reply);
  void handle_revocation(const Revocation& revocation);
  void handle_epoch_change();
  // Messages to or from `shard` may have been lost. Restarts up to `max_count` backoffs.
  void handle_disconnect(ShardId shard, size_t max_count);
  // Retransmits, evicts, and drops old requests that no task waits for. Returns the time of the
  // next timer.
  // Deferred tasks may have yet to use the grants that they fetched.
  Nanoseconds finish_turn(Nanoseconds now_ns, bool has_deferred_tasks);

 private:
  struct Grant {
    std::string key;
    std::string value;
    bool is_used = false;
  };
  struct Fetch {
    GrantRequest request;
    RetransmitTimer timer;
    RemoteWait wait;
    uint32_t withhold_token = 0;  // For its retransmissions.
  };

  Ticket issue_ticket() { return {transport_.context.epoch, ++ticket_count_}; }
  void handle_offer(const GrantReply& offer);
  void release_grant(const Revocation& revocation);
  void store_grant(std::string_view key, std::string_view value);
  void send_request(std::string_view key, Fetch& fetch, bool is_retransmission = false);

  ShardTransport& transport_;
  Scheduler& scheduler_;
  ChangeTracker& changes_;
  const size_t capacity_;
  std::list<Grant> grants_;  // Oldest first.
  absl::flat_hash_map<std::string_view, std::list<Grant>::iterator> grants_by_key_;
  std::map<std::string, Fetch, std::less<>> fetches_;
  std::deque<std::pair<Nanoseconds, std::string>> scheduled_releases_;  // Earliest first.
  uint64_t ticket_count_ = 0;
  uint64_t released_ticket_number_ = 0;  // The highest in any release of this epoch.
  Nanoseconds next_deadline_ns_ = kNoDeadline;
};

}  // namespace canopy
