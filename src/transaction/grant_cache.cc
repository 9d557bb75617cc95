#include "transaction/grant_cache.h"

#include "model/record.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Extra capacity while a fetch is outstanding. Without it, a path that needs more grants than the
// cache holds would evict its own prefix and never resolve.
constexpr size_t kFetchReserveCount = 2 * kMaxPathSize;
constexpr Nanoseconds kReleaseDelayNs = 250 * kMillisecond;

}  // namespace

RemoteWait& GrantCache::fetch_grant(std::string_view key, bool is_prefetch) {
  if (const auto found = fetches_.find(key); found != fetches_.end()) return found->second.wait;
  ++transport_.context.counters.grant_fetch_count;
  Fetch& fetch = fetches_[std::string(key)];
  fetch.request = {transport_.context.shard, issue_ticket(), is_prefetch};
  send_request(key, fetch);
  return fetch.wait;
}

void GrantCache::prefetch_grant(std::string_view key) {
  if (!transport_.ownership.owns_key(key) && !grants_by_key_.contains(key))
    fetch_grant(key, /*is_prefetch=*/true);
}

std::optional<Ticket> GrantCache::add_local_grant(std::string_view key, std::string_view value) {
  if (grants_by_key_.contains(key) || fetches_.contains(key)) return std::nullopt;
  store_grant(key, value);
  return issue_ticket();
}

void GrantCache::schedule_release(std::string key) {
  scheduled_releases_.emplace_back(transport_.context.clock.get_monotonic_ns() + kReleaseDelayNs,
                                   std::move(key));
}

void GrantCache::release_all_grants() {
  while (!grants_.empty()) release_grant({grants_.front().key});
}

void GrantCache::erase_waiters(WaiterPredicate is_stale) {
  for (auto& [key, fetch] : fetches_) std::erase_if(fetch.wait.others, is_stale);
}

void GrantCache::handle_reply(const GrantReply& reply) {
  if (reply.is_offer && reply.value) return handle_offer(reply);
  const auto found = fetches_.find(reply.key);
  if (found == fetches_.end() || found->second.request.ticket != reply.ticket) {
    mark_trace_point("grant.discarded_reply");
    return;
  }
  if (reply.blocker) {
    scheduler_.notify_blocker(found->second.wait, *reply.blocker);
    return;
  }
  if (reply.withhold_token != 0) {
    if (reply.withhold_token == found->second.withhold_token)
      send_request(reply.key, found->second);
    return;
  }
  if (reply.value) {
    mark_trace_point("grant.cached");
    store_grant(reply.key, *reply.value);
  }
  scheduler_.notify_reply(found->second.wait);
  fetches_.erase(found);
}

void GrantCache::handle_offer(const GrantReply& offer) {
  if (offer.ticket.epoch != transport_.context.epoch ||
      offer.ticket.number <= released_ticket_number_ || grants_by_key_.contains(offer.key)) {
    return mark_trace_point("grant.discarded_offer");
  }
  mark_trace_point("grant.accepted_offer");
  ticket_count_ = std::max(ticket_count_, offer.ticket.number);
  store_grant(offer.key, *offer.value);
  if (const auto fetch = fetches_.find(offer.key); fetch != fetches_.end()) {
    scheduler_.notify_reply(fetch->second.wait);
    fetches_.erase(fetch);
  }
}

// A path reaches a separate inode only through a grant of its entry. After a rename, a request for
// the inode that waited for that grant would add a round trip to the stall of every such path.
void GrantCache::handle_revocation(const Revocation& revocation) {
  const std::string_view key = revocation.key;
  const auto found = grants_by_key_.find(key);
  const bool is_needed = found != grants_by_key_.end() && found->second->is_used &&
                         get_record_table(key) == Table::kInode &&
                         is_traversable(found->second->value);
  release_grant(revocation);
  if (!is_needed) return;
  mark_trace_point("grant.refetched");
  prefetch_grant(key);
}

void GrantCache::release_grant(const Revocation& revocation) {
  mark_trace_point("grant.dropped");
  const std::string_view key = revocation.key;
  ticket_count_ = std::max(ticket_count_, revocation.ticket_number);
  const Ticket ticket = issue_ticket();
  released_ticket_number_ = ticket.number;
  transport_.router.send_to_key(key, GrantRelease{transport_.context.shard, ticket});
  if (const auto fetch = fetches_.find(key); fetch != fetches_.end()) {
    // The revocation may have overtaken the reply, and the release covers the request's ticket.
    mark_trace_point("grant.revoked_during_fetch");
    fetch->second.request.ticket = issue_ticket();
    send_request(key, fetch->second);
  }
  if (const auto node = grants_by_key_.extract(key)) {
    changes_.record_change(key);
    grants_.erase(node.mapped());  // Last, because `key` may point into the grant.
  }
}

void GrantCache::handle_epoch_change() {
  for (auto& [key, fetch] : fetches_) fetch.timer = {};
  next_deadline_ns_ = 0;
}

// A fetch without waiters keeps its backoff, so that it expires while `shard` refuses connections.
void GrantCache::handle_disconnect(ShardId shard, size_t max_count) {
  for (auto& [key, fetch] : fetches_) {
    if (!fetch.wait.has_waiters() || transport_.ownership.get_map().find_owner(key).shard != shard)
      continue;
    if (max_count-- == 0) return;
    fetch.timer.restart_backoff(transport_.context);
    next_deadline_ns_ = std::min(next_deadline_ns_, fetch.timer.deadline_ns);
  }
}

Nanoseconds GrantCache::finish_turn(Nanoseconds now_ns, bool has_deferred_tasks) {
  const size_t capacity =
      capacity_ + (fetches_.empty() && !has_deferred_tasks ? 0 : kFetchReserveCount);
  while (grants_.size() > capacity) {
    mark_trace_point("grant.evicted");
    release_grant({grants_.front().key});
  }
  while (!scheduled_releases_.empty() && scheduled_releases_.front().first <= now_ns) {
    std::string key = std::move(scheduled_releases_.front().second);
    scheduled_releases_.pop_front();
    if (grants_by_key_.contains(key)) {
      release_grant({key});
    } else if (fetches_.contains(key)) {
      schedule_release(std::move(key));
    }
  }
  if (next_deadline_ns_ <= now_ns) {
    next_deadline_ns_ = kNoDeadline;
    std::erase_if(fetches_, [](const auto& entry) {
      return entry.second.timer.has_max_interval() && !entry.second.wait.has_waiters();
    });
    for (auto& [key, fetch] : fetches_) {
      if (fetch.timer.deadline_ns <= now_ns) send_request(key, fetch, /*is_retransmission=*/true);
      next_deadline_ns_ = std::min(next_deadline_ns_, fetch.timer.deadline_ns);
    }
  }
  return std::min(next_deadline_ns_,
                  scheduled_releases_.empty() ? kNoDeadline : scheduled_releases_.front().first);
}

void GrantCache::store_grant(std::string_view key, std::string_view value) {
  grants_.push_back({std::string(key), std::string(value)});
  grants_by_key_.emplace(grants_.back().key, std::prev(grants_.end()));
}

void GrantCache::send_request(std::string_view key, Fetch& fetch, bool is_retransmission) {
  if (!is_retransmission) ++fetch.withhold_token;
  fetch.request.withhold_token = is_retransmission ? fetch.withhold_token : 0;
  transport_.router.send_to_key(key, fetch.request);
  fetch.timer.record_send(transport_.context);
  next_deadline_ns_ = std::min(next_deadline_ns_, fetch.timer.deadline_ns);
}

}  // namespace canopy
