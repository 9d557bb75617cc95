#include "transaction/grant_issuer.h"

#include "base/check.h"
#include "model/record.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kSweepIntervalNs = 60 * kSecond;
constexpr uint64_t kMaxCollidingGrantCount = 64;
// An immediate revocation would overtake the replies to concurrent requests, which would repeat.
constexpr Nanoseconds kCollisionRevocationDelayNs = 200 * kMillisecond;

}  // namespace

void GrantIssuer::handle_request(std::string_view key, const GrantRequest& request) {
  GrantReply reply{request.ticket, key, std::nullopt, records_.find_lock_holder(key)};
  if (reply.blocker) {
    mark_trace_point("grant.blocked");
    // Without the token: the scheduler keeps one transmission, which must be answered.
    scheduler_.block_query(
        key, {GrantRequest::kType, request.sharer, request.ticket, std::string(key)},
        encode(GrantRequest{request.sharer, request.ticket, request.is_prefetch}));
  } else if (const auto value = records_.find_value(key);
             request.withhold_token != 0 && value.size() > kMaxRepeatedAnswerBytes) {
    mark_trace_point("grant.withheld");
    reply.withhold_token = request.withhold_token;
  } else if (!value.empty() || !request.is_prefetch) {
    mark_trace_point("grant.issued");
    add_sharer(key, {request.sharer, request.ticket});
    if (value.empty()) check_colliding_grants(key);
    reply.value = value;
    transport_.context.budget.add_work(value.size());
    // The sharer needs the inode next. This overtakes the reply, so the two commits overlap.
    if (is_reference(value) && is_traversable(value)) {
      const auto reference = std::get<Reference>(decode_record(value));
      transport_.messenger.send_without_commit(request.sharer,
                                               GrantPrefetch{reference.address.key});
    }
  }
  transport_.messenger.send_message(request.sharer, reply);
}

void GrantIssuer::offer_grant(std::string_view key, ShardId shard) {
  if (shard >= shard_epochs_.size() || records_.find_lock_holder(key)) return;
  // A time exceeds the receiver's own ticket numbers, and those of earlier offers to it.
  const Ticket ticket{shard_epochs_[shard],
                      static_cast<uint64_t>(transport_.clocks.get_hybrid_time())};
  if (std::ranges::any_of(load_sharers(key), [&](const Sharer& sharer) {
        return sharer.shard == shard && sharer.ticket.epoch >= ticket.epoch;
      })) {
    return;
  }
  mark_trace_point("grant.offered");
  add_sharer(key, {shard, ticket});
  const auto value = records_.find_value(key);
  transport_.context.budget.add_work(value.size());
  transport_.messenger.send_message(
      shard, GrantReply{ticket, key, value, std::nullopt, /*is_offer=*/true});
}

void GrantIssuer::handle_release(std::string_view key, const GrantRelease& release) {
  const bool was_unresponsive = unresponsive_shards_.erase(release.sharer) > 0;
  std::vector<Sharer> sharers = load_sharers(key);
  const size_t released_count = std::erase_if(sharers, [&](const Sharer& sharer) {
    return sharer.shard == release.sharer && sharer.ticket <= release.ticket;
  });
  if (released_count == 0) return;
  mark_trace_point("grant.released");
  if (sharers.empty()) {
    transport_.context.store.erase_record(Table::kSharers, key);
    pending_revocations_.erase(std::string(key));
  } else {
    transport_.context.store.put_record(Table::kSharers, key, encode(sharers));
  }
  if (sharers.empty() || was_unresponsive) scheduler_.notify_event(KeyEvent::kGrantReleased, key);
}

void GrantIssuer::revoke_grants(std::string_view key) {
  revoke_from_sharers(key, load_sharers(key));
}

void GrantIssuer::revoke_from_sharers(std::string_view key, const std::vector<Sharer>& sharers) {
  if (sharers.empty()) return;
  PendingRevocation& pending = pending_revocations_[std::string(key)];
  bool has_sent = false;
  for (const Sharer& sharer : sharers) {
    if (std::exchange(pending.revoked_tickets[sharer.shard], sharer.ticket) == sharer.ticket)
      continue;
    ++transport_.context.counters.revocation_count;
    transport_.messenger.send_without_commit(sharer.shard, Revocation{key, sharer.ticket.number});
    has_sent = true;
  }
  if (!has_sent) return;
  mark_trace_point("grant.sent_revocation");
  pending.timer = start_retransmit_timer(transport_.context);
  next_deadline_ns_ = std::min(next_deadline_ns_, pending.timer.deadline_ns);
}

bool GrantIssuer::retransmit_revocation(std::string_view key, PendingRevocation& pending) {
  bool has_revoked_sharer = false;
  for (const Sharer& sharer : load_sharers(key)) {
    const auto revoked = pending.revoked_tickets.find(sharer.shard);
    if (revoked == pending.revoked_tickets.end() || revoked->second != sharer.ticket) continue;
    has_revoked_sharer = true;
    mark_trace_point("grant.retransmitted_revocation");
    transport_.messenger.send_message(sharer.shard, Revocation{key, sharer.ticket.number});
  }
  pending.timer.record_send(transport_.context);
  return has_revoked_sharer;
}

void GrantIssuer::record_revocation_timeout(std::string_view key) {
  mark_trace_point("grant.revocation_timeout");
  for (const Sharer& sharer : load_sharers(key)) unresponsive_shards_.insert(sharer.shard);
}

bool GrantIssuer::revoke_unresponsive_grants(std::string_view key) {
  if (unresponsive_shards_.empty()) return false;
  std::vector<Sharer> sharers = load_sharers(key);
  std::erase_if(sharers,
                [&](const Sharer& sharer) { return !unresponsive_shards_.contains(sharer.shard); });
  revoke_from_sharers(key, sharers);
  return !sharers.empty();
}

void GrantIssuer::handle_cluster_map(const ClusterMap& map) {
  shard_epochs_.clear();
  for (const ShardEntry& shard : map.shards) shard_epochs_.push_back(shard.epoch);
}

void GrantIssuer::handle_epoch_change(ShardId shard) {
  for (auto& [key, pending] : pending_revocations_) {
    if (pending.revoked_tickets.contains(shard)) pending.timer = {};
  }
  next_deadline_ns_ = 0;
}

void GrantIssuer::handle_disconnect(ShardId shard) {
  for (auto& [key, pending] : pending_revocations_) {
    if (pending.revoked_tickets.contains(shard)) pending.timer.restart_backoff(transport_.context);
  }
  next_deadline_ns_ = 0;
}

void GrantIssuer::check_colliding_grants(std::string_view key) {
  if (split_record_key(key).kind != KeyKind::kEntry ||
      transport_.context.get_state().count_colliding_names(Table::kSharers, key) <=
          kMaxCollidingGrantCount) {
    return;
  }
  colliding_prefixes_.emplace(get_record_boundary(key));
  collision_deadline_ns_ =
      std::min(collision_deadline_ns_,
               transport_.context.clock.get_monotonic_ns() + kCollisionRevocationDelayNs);
}

Nanoseconds GrantIssuer::revoke_colliding_grants(Nanoseconds now_ns) {
  if (now_ns < collision_deadline_ns_) return collision_deadline_ns_;
  for (const std::string& prefix : std::exchange(colliding_prefixes_, {})) {
    const KeyRange range = get_prefix_range(prefix);
    transport_.context.get_state().scan_range(
        Table::kSharers, range.begin, range.end, [&](std::string_view key, std::string_view value) {
          if (records_.find_value(key).empty())
            revoke_from_sharers(key, decode<std::vector<Sharer>>(value));
          return true;
        });
  }
  return collision_deadline_ns_ = kNoDeadline;
}

Nanoseconds GrantIssuer::finish_turn(Nanoseconds now_ns) {
  const Nanoseconds collision_deadline_ns = revoke_colliding_grants(now_ns);
  if (next_deadline_ns_ <= now_ns) {
    next_deadline_ns_ = kNoDeadline;
    for (auto entry = pending_revocations_.begin(); entry != pending_revocations_.end();) {
      auto& [key, pending] = *entry;
      if (pending.timer.deadline_ns > now_ns || retransmit_revocation(key, pending)) {
        next_deadline_ns_ = std::min(next_deadline_ns_, pending.timer.deadline_ns);
        ++entry;
      } else {
        entry = pending_revocations_.erase(entry);
      }
    }
  }
  return std::min({next_deadline_ns_, collision_deadline_ns, revoke_abandoned_grants(now_ns)});
}

Nanoseconds GrantIssuer::revoke_abandoned_grants(Nanoseconds now_ns) {
  return sweeper_.sweep_table(
      now_ns, kSweepIntervalNs, [&](std::string_view key, std::string_view value) {
        for (const Sharer& sharer : decode<std::vector<Sharer>>(value)) {
          if (sharer.shard < shard_epochs_.size() &&
              sharer.ticket.epoch < shard_epochs_[sharer.shard]) {
            mark_trace_point("grant.abandoned");
            transport_.messenger.send_message(sharer.shard, Revocation{key});
          }
        }
        return false;  // The release erases the record.
      });
}

std::vector<Sharer> GrantIssuer::load_sharers(std::string_view key) const {
  const auto value = transport_.context.get_state().find_value(Table::kSharers, key);
  return value ? decode<std::vector<Sharer>>(*value) : std::vector<Sharer>{};
}

void GrantIssuer::add_sharer(std::string_view key, const Sharer& sharer) {
  CHECK_INVARIANT(transport_.ownership.owns_key(key) && !records_.find_lock_holder(key),
                  "grant to shard={} of key={}, which is locked or not owned", sharer.shard,
                  format_key(key));
  std::vector<Sharer> sharers = load_sharers(key);
  const auto existing = std::find_if(sharers.begin(), sharers.end(), [&](const Sharer& other) {
    return other.shard == sharer.shard;
  });
  if (existing == sharers.end()) {
    sharers.push_back(sharer);
  } else if (existing->ticket < sharer.ticket) {
    existing->ticket = sharer.ticket;
  } else {
    return;  // An entry for each retransmission would delay the commits that cause them.
  }
  transport_.context.store.put_record(Table::kSharers, key, encode(sharers));
}

}  // namespace canopy
