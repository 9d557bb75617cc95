#include "namespace/quota/credit_accounts.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// An update after a quiet interval is reported at once, and further ones at its end.
constexpr Nanoseconds kReportIntervalNs = 100 * kMillisecond;
// Only the answer can be lost, and a repetition voids a late one.
constexpr Nanoseconds kFirstAnswerTimeoutNs = 250 * kMillisecond;
constexpr uint32_t kMaxDoublingCount = 3;
constexpr Nanoseconds kIdleTimeoutNs = 30 * kSecond;  // Below the ledger's.
constexpr Nanoseconds kTicketPeriodNs = 5 * kSecond;
constexpr size_t kMaxRecentIdCount = 8;
// As the blocker of a wait, it makes every waiter release its locks.
constexpr TransactionId kOldestTransaction;

bool is_far_below_limits(const QuotaLedger& ledger) {
  constexpr uint64_t kHeadroomDivisor = 5;
  return compute_headroom(ledger).covers_need(
      {ledger.quota.inode_limit / kHeadroomDivisor, ledger.quota.byte_limit / kHeadroomDivisor});
}

Credit compute_freed_usage(const QuotaCounters& difference) {
  const ByteSum& bytes = difference.byte_count;
  const bool fits_in_64_bits = bytes.high == -1 && bytes.low != 0;
  return {static_cast<uint64_t>(std::max<int64_t>(-difference.inode_count, 0)), bytes.high >= 0 ? 0
                                                                                : fits_in_64_bits
                                                                                    ? -bytes.low
                                                                                    : UINT64_MAX};
}

}  // namespace

CreditAccounts::CreditAccounts(ShardTransport& transport, Scheduler& scheduler)
    : transport_(transport), scheduler_(scheduler) {
  const KeyRange parked = get_prefix_range(kParkedUsagePrefix);
  transport_.context.get_state().scan_range(Table::kParked, parked.begin, parked.end,
                                            [&](std::string_view key, std::string_view value) {
                                              mark_trace_point("quota.recovered_update");
                                              const QuotaId id = get_parked_update_id(key);
                                              Account& account = accounts_[id];
                                              account.update = decode<QuotaLedger>(value);
                                              account.has_update = true;
                                              schedule_account(id, account);
                                              return true;
                                            });
}

Status CreditAccounts::check_credit(Execution& execution, QuotaId id, const QuotaRoot* root,
                                    const Credit& need) {
  Account& account = accounts_[id];
  if (root != nullptr) observe_root(account, *root);
  if (account.credit.covers_need(need)) return {};
  const CreditAnswer& answer = account.last_polled_answer;
  if (answer.polled_ticket_number >= get_first_ticket_number(execution) &&
      answer.ledger.quota.version >= account.quota_version &&
      !compute_headroom(answer.ledger).covers_need(need)) {
    if (answer.ledger.counters.shrinking_recount_count == 0) {
      mark_trace_point("quota.refused");
      return {EDQUOT};
    }
    mark_trace_point("quota.awaited_recount");
    account.wait.blocker = kOldestTransaction;  // The recount may need the locks.
  }
  for (const auto dimension : kCreditDimensions)
    account.need.*dimension = std::max(account.need.*dimension, need.*dimension);
  mark_trace_point("quota.awaited_credit");
  return wait_for_answer(execution, id, account, ReportPurpose::kRefill);
}

Result<QuotaLedger> CreditAccounts::fetch_ledger(Execution& execution, const QuotaRoot& root,
                                                 bool polls_shards) {
  const QuotaId id = root.address.inode_number;
  Account& account = accounts_[id];
  observe_root(account, root);
  const CreditAnswer& answer = polls_shards ? account.last_polled_answer : account.last_answer;
  if ((polls_shards ? answer.polled_ticket_number : answer.ticket.number) >=
      get_first_ticket_number(execution)) {
    return answer.ledger;
  }
  return wait_for_answer(execution, id, account,
                         polls_shards ? ReportPurpose::kPoll : ReportPurpose::kRefill);
}

// The root's own update may still be on its way to the ledger.
void CreditAccounts::observe_root(Account& account, const QuotaRoot& root) {
  if (root.quota.version <= account.quota_version) return;
  account.quota_version = root.quota.version;
  account.credit = account.max_unreported_freed_usage = {};
  account.update.apply_update({.quota = root.quota, .root = root.address});
  account.is_answer_pending = false;
}

uint64_t CreditAccounts::get_first_ticket_number(const Execution& execution) {
  auto& [current, previous] = first_ticket_numbers_;
  const TransactionId& id = execution.get_transaction_id();
  current.insert(previous.extract(id));
  return current.try_emplace(id, last_ticket_number_ + 1).first->second;
}

Status CreditAccounts::wait_for_answer(Execution& execution, QuotaId id, Account& account,
                                       ReportPurpose purpose) {
  account.purpose = std::max(account.purpose, purpose);
  schedule_account(id, account);
  return execution.wait_for_reply(account.wait);
}

void CreditAccounts::record_update(QuotaId id, const QuotaLedger& update) {
  Account& account = accounts_[id];
  account.update.apply_update(update);
  account.has_update = true;
  if (std::ranges::count(unlogged_ids_, id) == 0) unlogged_ids_.push_back(id);
  const Usage added = update.counters.get_usage();
  const Credit used{added.inode_count, added.byte_count};
  if (used.inode_count > 0 && std::ranges::count(recent_ids_, id) == 0) {
    if (recent_ids_.size() == kMaxRecentIdCount) recent_ids_.pop_front();
    recent_ids_.push_back(id);
  }
  // The ledger must learn of an overdraft at once, to recall the credit of other shards.
  const bool is_overdrawn = !account.credit.covers_need(used);
  account.credit.use_credit(used);
  if (is_overdrawn || !account.credit.covers_need(account.refill_threshold))
    account.purpose = std::max(account.purpose, ReportPurpose::kRefill);
  // Other shards would refuse calls for lack of this space if this shard became unreachable.
  if (!account.max_unreported_freed_usage.covers_need(
          compute_freed_usage(account.update.counters))) {
    account.has_freed_usage = true;
    account.purpose = std::max(account.purpose, ReportPurpose::kRefill);  // Renews that bound.
  }
  // The start and the end of a recount must not cancel out: a poll has to see both.
  if (update.counters.has_recounts() || update.quota.version != 0) account.is_urgent = true;
}

void CreditAccounts::log_changed_accounts() {
  for (const QuotaId id : unlogged_ids_) {
    Account& account = accounts_.at(id);
    transport_.context.store.put_record(Table::kParked, make_parked_update_key(id),
                                        encode(account.update));
    schedule_account(id, account);
  }
  unlogged_ids_.clear();
}

void CreditAccounts::transfer_credit(ShardId importer) {
  for (const QuotaId id : recent_ids_) {
    const auto entry = accounts_.find(id);
    if (entry == accounts_.end()) continue;
    Account& account = entry->second;
    if (!is_far_below_limits(account.last_answer.ledger)) continue;
    CreditTransfer transfer{id, account.quota_version, account.credit};
    for (const auto dimension : kCreditDimensions) {
      if (transfer.credit.*dimension != kUnlimitedCredit)
        transfer.credit.*dimension /= transport_.context.shard_count;
    }
    if (!transfer.credit.covers_need({1, 1})) continue;
    mark_trace_point("quota.transferred_credit");
    account.credit.use_credit(transfer.credit);
    transport_.messenger.send_without_commit(importer, transfer);
  }
}

void CreditAccounts::handle_transfer(const CreditTransfer& transfer) {
  Account& account = accounts_[transfer.id];
  if (transfer.quota_version < account.quota_version) return;
  if (std::exchange(account.quota_version, transfer.quota_version) != transfer.quota_version)
    account.credit = {};
  account.credit.add_credit(transfer.credit);
  account.refill_threshold = {account.credit.inode_count / 2, account.credit.byte_count / 2};
  // The commit of an immediate report could delay that of the handoff.
  account.has_update = true;
  if (!account.is_answer_pending) account.report_ns = transport_.context.clock.get_monotonic_ns();
  schedule_account(transfer.id, account);
}

void CreditAccounts::handle_answer(const CreditAnswer& answer) {
  const auto entry = accounts_.find(answer.id);
  if (entry != accounts_.end() && answer.has_ledger_moved) {
    entry->second.is_answer_pending = false;
    return schedule_account(answer.id, entry->second);
  }
  if (entry == accounts_.end() || answer.ticket.epoch != transport_.context.epoch)
    return mark_trace_point("quota.discarded_answer");
  Account& account = entry->second;
  if (!account.is_answer_pending || answer.ticket.number != account.ticket_number) {
    mark_trace_point("quota.discarded_answer");
    // A later report voids only the grant. On a shard that is slower than the poll's timeout, the
    // report for each poll follows the ticket of that poll's answer.
    if (account.is_answer_pending &&
        answer.polled_ticket_number > account.last_polled_answer.polled_ticket_number) {
      account.last_polled_answer = answer;
      resume_waiters(answer.id, account);
    }
    return;
  }
  if (answer.ledger.quota.version > account.quota_version) {
    account.quota_version = answer.ledger.quota.version;
    account.credit = {};
  }
  account.credit.add_credit(answer.grant);
  account.refill_threshold = {account.credit.inode_count / 2, account.credit.byte_count / 2};
  account.last_answer = answer;
  const Credit cap = compute_credit_cap(answer.ledger.quota);
  const uint64_t shard_count = transport_.context.shard_count;
  account.max_unreported_freed_usage =
      is_far_below_limits(answer.ledger)
          ? Credit{cap.inode_count / shard_count, cap.byte_count / shard_count}
          : Credit{};
  // The operation that needed this much may fail. The next update then returns the excess.
  if (!cap.covers_need(account.credit)) account.has_update = true;
  if (answer.polled_ticket_number != 0) account.last_polled_answer = answer;
  account.is_answer_pending = false;
  account.timeout_count = 0;
  resume_waiters(answer.id, account);
}

// Those that must wait again restore the need and the purpose.
void CreditAccounts::resume_waiters(QuotaId id, Account& account) {
  account.need = {};
  account.purpose = ReportPurpose::kUpdate;
  account.wait.blocker.reset();
  scheduler_.notify_reply(account.wait);
  schedule_account(id, account);
}

void CreditAccounts::handle_poll(const UsagePoll& poll) {
  Account& account = accounts_[poll.id];
  if (poll.recalls_credit) {
    account.credit = account.refill_threshold = account.max_unreported_freed_usage = {};
    account.is_answer_pending = false;
  }
  account.poll_number = poll.number;
  account.is_urgent = true;
  schedule_account(poll.id, account);
}

void CreditAccounts::handle_epoch_change() {
  for (auto& [id, account] : accounts_) {
    account.is_answer_pending = false;
    schedule_account(id, account);
  }
}

void CreditAccounts::schedule_account(QuotaId id, Account& account) {
  deadlines_.erase({account.deadline_ns, id});
  Nanoseconds delay_ns = kIdleTimeoutNs;
  if (account.is_urgent || account.has_freed_usage) {
    delay_ns = 0;
  } else if (account.is_answer_pending) {
    delay_ns = kFirstAnswerTimeoutNs << std::min(account.timeout_count, kMaxDoublingCount);
  } else if (account.purpose != ReportPurpose::kUpdate || account.has_update) {
    delay_ns = account.purpose == ReportPurpose::kUpdate ? kReportIntervalNs : 0;
  }
  account.deadline_ns = account.report_ns ? *account.report_ns + delay_ns : 0;
  deadlines_.emplace(account.deadline_ns, id);
}

void CreditAccounts::run_timers(Nanoseconds now_ns) {
  if (now_ns >= period_end_ns_) {
    period_end_ns_ = now_ns + kTicketPeriodNs;
    first_ticket_numbers_[1] = std::exchange(first_ticket_numbers_[0], {});
  }
  while (!deadlines_.empty() && deadlines_.begin()->first <= now_ns)
    handle_deadline(deadlines_.begin()->second, now_ns);
}

void CreditAccounts::handle_deadline(QuotaId id, Nanoseconds now_ns) {
  Account& account = accounts_.at(id);
  if (account.is_answer_pending && !account.is_urgent) {
    // A ticket would void the pending answer, so a series of removals could starve the waiters.
    if (account.has_freed_usage) {
      mark_trace_point("quota.sent_report_without_ticket");
      send_update(id, account, {});
      return schedule_account(id, account);
    }
    mark_trace_point("quota.answer_timeout");
    ++account.timeout_count;
    // The waiters run again, which drops those that have expired, and releases their locks.
    account.wait.blocker = kOldestTransaction;
    account.need = {};
    account.purpose = ReportPurpose::kUpdate;
    account.is_answer_pending = false;
    scheduler_.notify_reply(account.wait);
    return schedule_account(id, account);
  }
  if (account.is_urgent || account.has_update || account.purpose != ReportPurpose::kUpdate)
    return send_report(id, account, now_ns);
  deadlines_.erase({account.deadline_ns, id});
  accounts_.erase(id);
}

void CreditAccounts::send_report(QuotaId id, Account& account, Nanoseconds now_ns) {
  mark_trace_point("quota.sent_report");
  account.ticket_number = ++last_ticket_number_;
  if (account.purpose == ReportPurpose::kUpdate) {
    const Credit cap = compute_credit_cap(account.last_answer.ledger.quota);
    for (const auto dimension : kCreditDimensions)
      account.credit.*dimension = std::min(account.credit.*dimension, cap.*dimension);
  }
  send_update(id, account,
              {.ticket = {transport_.context.epoch, account.ticket_number},
               .purpose = account.purpose,
               .credit = account.credit,
               .need = account.need,
               .poll_number = account.poll_number});
  account.is_urgent = false;
  account.is_answer_pending = account.purpose != ReportPurpose::kUpdate;
  account.report_ns = now_ns;
  schedule_account(id, account);
}

void CreditAccounts::send_update(QuotaId id, Account& account, UsageReport report) {
  report.update = std::exchange(account.update, {});
  report.shard = transport_.context.shard;
  account.has_update = account.has_freed_usage = false;
  transport_.context.store.erase_record(Table::kParked, make_parked_update_key(id));
  transport_.router.send_to_key(make_ledger_key(id), report);
}

}  // namespace canopy
