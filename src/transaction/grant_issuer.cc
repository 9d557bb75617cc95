#include "transaction/grant_issuer.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kSweepIntervalNs = 60 * kSecond;

}  // namespace

void GrantIssuer::handle_request(std::string_view key, const GrantRequest& request) {
  GrantReply reply{request.ticket, key, std::nullopt, records_.find_lock_holder(key)};
  if (reply.blocker) {
    mark_trace_point("grant.blocked");
    auto route_again = [this, key = std::string(key), request] {
      transport_.router.route_message({GrantRequest::kType, 0, 0, key, encode(request)});
    };
    scheduler_.wait_for_event(KeyEvent::kUnlocked, key, {{}, std::move(route_again)});
  } else if (const auto value = records_.find_value(key); !value.empty() || !request.is_prefetch) {
    mark_trace_point("grant.issued");
    add_sharer(key, {request.sharer, request.ticket});
    reply.value = value;
  }
  transport_.messenger.send_message(request.sharer, reply);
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
  } else {
    transport_.context.store.put_record(Table::kSharers, key, encode(sharers));
  }
  if (sharers.empty() || was_unresponsive) scheduler_.notify_event(KeyEvent::kGrantReleased, key);
}

void GrantIssuer::revoke_grants(std::string_view key) {
  mark_trace_point("grant.sent_revocation");
  for (const Sharer& sharer : load_sharers(key)) {
    ++transport_.context.counters.revocation_count;
    transport_.messenger.send_message(sharer.shard, Revocation{key});
  }
}

void GrantIssuer::record_revocation_timeout(std::string_view key) {
  mark_trace_point("grant.revocation_timeout");
  for (const Sharer& sharer : load_sharers(key)) unresponsive_shards_.insert(sharer.shard);
}

bool GrantIssuer::revoke_unresponsive_grants(std::string_view key) {
  if (unresponsive_shards_.empty()) return false;
  bool has_unresponsive_sharer = false;
  for (const Sharer& sharer : load_sharers(key)) {
    if (!unresponsive_shards_.contains(sharer.shard)) continue;
    has_unresponsive_sharer = true;
    transport_.messenger.send_message(sharer.shard, Revocation{key});
  }
  return has_unresponsive_sharer;
}

void GrantIssuer::handle_cluster_map(const ClusterMap& map) {
  shard_epochs_.clear();
  for (const ShardEntry& shard : map.shards) shard_epochs_.push_back(shard.epoch);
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
  std::vector<Sharer> sharers = load_sharers(key);
  const auto existing = std::find_if(sharers.begin(), sharers.end(), [&](const Sharer& other) {
    return other.shard == sharer.shard;
  });
  if (existing == sharers.end()) {
    sharers.push_back(sharer);
  } else {
    existing->ticket = std::max(existing->ticket, sharer.ticket);
  }
  transport_.context.store.put_record(Table::kSharers, key, encode(sharers));
}

}  // namespace canopy
