#include "namespace/quota/ledger_service.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Well below the bound of a write during a move.
constexpr Nanoseconds kMinPollTimeoutNs = 100 * kMillisecond;
constexpr int kCommitsPerPollTimeout = 8;
constexpr Nanoseconds kPollIntervalPerShardNs = 250 * kMicrosecond;
constexpr Nanoseconds kHolderTimeoutNs = 60 * kSecond;

Credit get_limits(const QuotaLedger& ledger) {
  return {ledger.quota.inode_limit, ledger.quota.byte_limit};
}

Credit get_used(const QuotaLedger& ledger) {
  const Usage usage = ledger.counters.get_usage();
  return {usage.inode_count, usage.byte_count};
}

void record_recounts(QuotaCounters& seen, const QuotaCounters& counters) {
  if (counters.growing_recount_count != 0) seen.growing_recount_count = 1;
  if (counters.shrinking_recount_count != 0) seen.shrinking_recount_count = 1;
}

}  // namespace

Credit compute_credit_cap(const Quota& quota) {
  constexpr uint64_t kMinInodeCap = 50;
  const auto divide_limit = [](uint64_t limit) {
    return limit == kNoQuotaLimit ? kUnlimitedCredit : limit / 20;
  };
  return {std::max(divide_limit(quota.inode_limit), kMinInodeCap), divide_limit(quota.byte_limit)};
}

Credit compute_headroom(const QuotaLedger& ledger) {
  Credit limits = get_limits(ledger);
  const Credit used = get_used(ledger);
  if (const uint64_t tenth = limits.byte_count / 10; used.byte_count < limits.byte_count - tenth)
    limits.byte_count = add_saturating(limits.byte_count, tenth);
  for (const auto dimension : kCreditDimensions) {
    if (get_limits(ledger).*dimension != kNoQuotaLimit)
      limits.*dimension = subtract_saturating(limits.*dimension, used.*dimension);
  }
  return limits;
}

QuotaLedger LedgerService::load_ledger(QuotaId id) const {
  return decode_payload_record<QuotaLedger>(
      transport_.context.get_state().find_value(Table::kInode, make_ledger_key(id)).value_or(""));
}

void LedgerService::handle_report(std::string_view key, const UsageReport& report) {
  const QuotaId id = parse_ledger_key(key).value_or(0);
  QuotaLedger ledger = load_ledger(id);
  const Nanoseconds previous_version = ledger.quota.version;
  const std::string previous_value = ledger.encode_value();
  ledger.apply_update(report.update);
  if (const std::string value = ledger.encode_value(); value.empty()) {
    transport_.context.store.erase_record(Table::kInode, key);
  } else if (value != previous_value) {
    transport_.context.store.put_record(Table::kInode, key, value);
  }

  Pool& pool = pools_[id];
  // An earlier owner of the ledger may have granted credit.
  const uint64_t generation = transport_.ownership.get_map().find_owner(key).generation;
  if (std::exchange(pool.generation, generation) != generation) {
    pool.needs_poll = true;
    pool.has_polled = false;
  }
  pool.needs_recall |= ledger.quota.version != previous_version;
  if (pool.poll) {
    record_recounts(pool.poll->seen_recounts, report.update.counters);
    if (report.poll_number == pool.poll->number) pool.poll->awaited_shards.erase(report.shard);
  }
  if (report.ticket.number != 0) record_holder(id, pool, ledger, report);
  // Usage that needs no credit, such as a settlement, may have taken the place of some.
  const bool may_add_usage = report.update.counters != QuotaCounters{} || report.credit != Credit{};
  if (may_add_usage && !pool.is_recalling() && is_overcommitted(pool, ledger))
    pool.needs_recall = true;
  polling_ids_.insert(id);
}

void LedgerService::record_holder(QuotaId id, Pool& pool, const QuotaLedger& ledger,
                                  const UsageReport& report) {
  Holder& holder = pool.holders[report.shard];
  if (report.ticket < holder.ticket) return;  // A move of the ledger has reordered them.
  if (report.purpose == ReportPurpose::kUpdate && report.credit == Credit{}) {
    pool.holders.erase(report.shard);
    return;
  }
  const bool is_same_epoch = holder.ticket.epoch == report.ticket.epoch;
  holder = {.ticket = report.ticket,
            .credit = report.credit,
            .need = report.need,
            .purpose = report.purpose,
            .polled_ticket_number = is_same_epoch ? holder.polled_ticket_number : 0,
            .report_ns = transport_.context.clock.get_monotonic_ns()};
  // Small grants during a recall could starve a large need.
  if (report.purpose != ReportPurpose::kRefill || pool.is_recalling()) return;
  if (const std::optional<Credit> grant = compute_grant(pool, holder, ledger))
    send_answer(id, report.shard, holder, {.grant = *grant, .ledger = ledger});
}

bool LedgerService::is_overcommitted(const Pool& pool, const QuotaLedger& ledger) {
  Credit credit;
  for (const auto& [shard, holder] : pool.holders) {
    if (!holder.is_written_off) credit.add_credit(holder.credit);
  }
  return !compute_headroom(ledger).covers_need(credit);
}

std::optional<Credit> LedgerService::compute_grant(const Pool& pool, const Holder& holder,
                                                   const QuotaLedger& ledger) const {
  Credit grant;
  for (const auto dimension : kCreditDimensions) {
    const uint64_t limit = get_limits(ledger).*dimension;
    if (limit == kNoQuotaLimit) {
      grant.*dimension = kUnlimitedCredit;
      continue;
    }
    uint64_t other_credit = 0;
    uint64_t reachable_credit = 0;
    uint64_t active_count = 1;
    for (const auto& [shard, other] : pool.holders) {
      if (&other == &holder) continue;
      other_credit = add_saturating(other_credit, other.credit.*dimension);
      if (other.is_written_off) continue;
      reachable_credit = add_saturating(reachable_credit, other.credit.*dimension);
      if (other.credit.*dimension > 0 || other.purpose != ReportPurpose::kUpdate) ++active_count;
    }
    const uint64_t need = holder.need.*dimension;
    if (need > subtract_saturating(compute_headroom(ledger).*dimension, reachable_credit))
      return std::nullopt;
    const uint64_t free_credit = subtract_saturating(
        subtract_saturating(limit, get_used(ledger).*dimension), reachable_credit);
    const uint64_t cap = compute_credit_cap(ledger.quota).*dimension;
    // An earlier owner of the ledger may have granted the same headroom.
    if (!pool.has_polled && need > std::max<uint64_t>(cap / transport_.context.shard_count, 1))
      return std::nullopt;
    const uint64_t piece = std::min(
        std::max(cap / transport_.context.shard_count, subtract_saturating(cap, other_credit) / 2),
        free_credit / (2 * active_count));
    grant.*dimension = subtract_saturating(std::max(piece, need), holder.credit.*dimension);
  }
  return grant;
}

// A failover makes no grant untrue. A refusal needs the confirmation of the epoch.
void LedgerService::send_answer(QuotaId id, ShardId shard, Holder& holder, CreditAnswer answer) {
  holder.credit.add_credit(answer.grant);
  holder.purpose = ReportPurpose::kUpdate;
  answer.id = id;
  answer.ticket = holder.ticket;
  answer.ledger.root = {};
  if (answer.polled_ticket_number == 0) {
    transport_.messenger.send_without_commit(shard, answer);
  } else {
    transport_.messenger.send_message(shard, answer);
  }
}

void LedgerService::handle_disconnect(ShardId shard) {
  if (pools_.empty()) return;
  silent_shards_.insert(shard);
  for (const QuotaId id : polling_ids_) {
    if (std::optional<Poll>& poll = pools_.at(id).poll) poll->awaited_shards.erase(shard);
  }
}

Nanoseconds LedgerService::finish_turn(Nanoseconds now_ns) {
  if (pools_.empty()) return kNoDeadline;
  Nanoseconds deadline_ns = kNoDeadline;
  std::erase_if(polling_ids_, [&](QuotaId id) {
    const Nanoseconds next_ns = advance_pool(id, pools_.at(id), now_ns);
    deadline_ns = std::min(deadline_ns, next_ns);
    return next_ns == kNoDeadline;
  });
  if (now_ns >= next_expiry_ns_) expire_holders(now_ns);
  return deadline_ns;
}

Nanoseconds LedgerService::advance_pool(QuotaId id, Pool& pool, Nanoseconds now_ns) {
  if (!transport_.ownership.owns_key(make_ledger_key(id))) {
    for (auto& [shard, holder] : pool.holders) {
      if (holder.purpose != ReportPurpose::kUpdate)
        transport_.messenger.send_without_commit(shard,
                                                 CreditAnswer{.id = id, .has_ledger_moved = true});
    }
    pools_.erase(id);
    return kNoDeadline;
  }
  if (pool.poll) {
    if (!pool.poll->awaited_shards.empty() && now_ns < pool.poll->deadline_ns)
      return pool.poll->deadline_ns;
    finish_poll(id, pool);
  }
  for (const auto& [shard, holder] : pool.holders) {
    pool.needs_poll |= holder.purpose != ReportPurpose::kUpdate;
    pool.needs_recall |=
        holder.purpose != ReportPurpose::kUpdate && !holder.credit.covers_need(holder.need);
  }
  if (!pool.needs_poll && !pool.needs_recall) return kNoDeadline;
  if (now_ns < pool.next_poll_ns) return pool.next_poll_ns;
  start_poll(id, pool, now_ns);
  return pool.poll->deadline_ns;
}

void LedgerService::start_poll(QuotaId id, Pool& pool, Nanoseconds now_ns) {
  mark_trace_point(pool.needs_recall ? "quota.recalled_credit" : "quota.polled_shards");
  const ShardContext& context = transport_.context;
  // Unlike the numbers of other shards and epochs, which may have owned the ledger.
  const uint64_t number = hash_name(encode(context.shard, context.epoch, ++poll_count_));
  const Nanoseconds timeout_ns =
      std::max(kMinPollTimeoutNs, kCommitsPerPollTimeout * context.output.get_commit_latency_ns());
  Poll& poll = pool.poll.emplace(Poll{number, pool.needs_recall, {}, {}, now_ns + timeout_ns});
  record_recounts(poll.seen_recounts, load_ledger(id).counters);
  pool.needs_poll = pool.needs_recall = false;
  pool.next_poll_ns = now_ns + context.shard_count * kPollIntervalPerShardNs;
  for (auto& [shard, holder] : pool.holders) holder.polled_ticket_number = holder.ticket.number;
  for (ShardId shard = 0; shard < context.shard_count; ++shard) {
    if (!silent_shards_.contains(shard)) poll.awaited_shards.insert(shard);
    // Without output commit, it would overtake and void the answers of the previous poll.
    transport_.messenger.send_message(shard, UsagePoll{id, number, poll.recalls_credit});
  }
}

void LedgerService::finish_poll(QuotaId id, Pool& pool) {
  const Poll poll = *std::exchange(pool.poll, std::nullopt);
  pool.has_polled = true;
  if (!poll.awaited_shards.empty()) mark_trace_point("quota.poll_timeout");
  silent_shards_.insert(poll.awaited_shards.begin(), poll.awaited_shards.end());
  for (auto& [shard, holder] : pool.holders) holder.is_written_off = silent_shards_.contains(shard);
  QuotaLedger ledger = load_ledger(id);
  record_recounts(ledger.counters, poll.seen_recounts);
  std::vector<ShardId> waiting_shards;
  for (const auto& [shard, holder] : pool.holders) {
    if (holder.purpose != ReportPurpose::kUpdate) waiting_shards.push_back(shard);
  }
  std::ranges::stable_sort(waiting_shards, std::greater(),
                           [&](ShardId shard) { return pool.holders.at(shard).need.byte_count; });
  for (const ShardId shard : waiting_shards) {
    Holder& holder = pool.holders.at(shard);
    send_answer(id, shard, holder,
                {.grant = compute_grant(pool, holder, ledger).value_or(Credit{}),
                 .ledger = ledger,
                 .polled_ticket_number = holder.polled_ticket_number});
  }
}

void LedgerService::expire_holders(Nanoseconds now_ns) {
  next_expiry_ns_ = now_ns + kHolderTimeoutNs;
  for (auto& [id, pool] : pools_) {
    std::erase_if(pool.holders, [&](const auto& entry) {
      return entry.second.report_ns + kHolderTimeoutNs <= now_ns;
    });
  }
  std::erase_if(pools_, [&](const auto& entry) {
    return entry.second.holders.empty() && !polling_ids_.contains(entry.first);
  });
}

}  // namespace canopy
