// A shard's credit in each quota, and the usage that it has yet to report.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "namespace/policy_lookup.h"
#include "namespace/quota/credit_messages.h"

namespace canopy {

class CreditAccounts {
 public:
  // Reports the updates that an earlier primary has logged.
  CreditAccounts(ShardTransport& transport, Scheduler& scheduler);

  // Succeeds if this shard has `need` of credit. Fails with EDQUOT only if a poll that began after
  // the transaction's first call has found less headroom. `root` may be null.
  Status check_credit(Execution& execution, QuotaId id, const QuotaRoot* root, const Credit& need);
  // Returns the ledger from an answer to a report that followed the transaction's first call.
  Result<QuotaLedger> fetch_ledger(Execution& execution, const QuotaRoot& root, bool polls_shards);
  // A part of the decision of a transaction. Uses up credit, but needs none.
  void record_update(QuotaId id, const QuotaLedger& update);
  // Must follow record_update before the turn ends or takes a snapshot's cut.
  void log_updates() {
    if (!unlogged_ids_.empty()) log_changed_accounts();
  }

  // Gives `importer` a part of the credit in the quotas that this shard has just used.
  void transfer_credit(ShardId importer);

  void handle_transfer(const CreditTransfer& transfer);
  void handle_answer(const CreditAnswer& answer);
  void handle_poll(const UsagePoll& poll);
  void handle_epoch_change();
  // Sends the reports that are due. The shard must then run its local messages and ready tasks.
  void run_timers(Nanoseconds now_ns);
  Nanoseconds get_next_deadline() const {
    return deadlines_.empty() ? kNoDeadline : deadlines_.begin()->first;
  }

 private:
  struct Account {
    QuotaLedger update;  // Not reported yet.
    bool has_update = false;
    Nanoseconds quota_version = -1;  // To which `credit` applies.
    Credit credit;
    Credit refill_threshold;
    Credit need;
    Credit max_unreported_freed_usage;
    bool has_freed_usage = false;  // `update` frees more than that, so this turn reports it.
    ReportPurpose purpose = ReportPurpose::kUpdate;  // Stays until the answer.
    bool is_answer_pending = false;
    bool is_urgent = false;
    uint32_t timeout_count = 0;
    uint64_t ticket_number = 0;  // Of the last report.
    uint64_t poll_number = 0;
    std::optional<Nanoseconds> report_ns;
    Nanoseconds deadline_ns = kNoDeadline;
    CreditAnswer last_answer;
    CreditAnswer last_polled_answer;
    RemoteWait wait;
  };

  void observe_root(Account& account, const QuotaRoot& root);
  // The number of the first report after the first call for the transaction of `execution`.
  uint64_t get_first_ticket_number(const Execution& execution);
  Status wait_for_answer(Execution& execution, QuotaId id, Account& account, ReportPurpose purpose);
  void resume_waiters(QuotaId id, Account& account);
  void log_changed_accounts();
  void schedule_account(QuotaId id, Account& account);
  void handle_deadline(QuotaId id, Nanoseconds now_ns);
  void send_report(QuotaId id, Account& account, Nanoseconds now_ns);
  void send_update(QuotaId id, Account& account, UsageReport report);

  ShardTransport& transport_;
  Scheduler& scheduler_;
  std::map<QuotaId, Account> accounts_;
  std::set<std::pair<Nanoseconds, QuotaId>> deadlines_;  // One for each account.
  std::vector<QuotaId> unlogged_ids_;
  std::deque<QuotaId> recent_ids_;  // Of a few accounts that have added inodes.
  uint64_t last_ticket_number_ = 0;
  // Of the current period and the one before. Not in the Task, which a restart sends elsewhere.
  std::array<std::map<TransactionId, uint64_t>, 2> first_ticket_numbers_;
  Nanoseconds period_end_ns_ = 0;
};

}  // namespace canopy
