// Keeps the ledgers that this shard owns, and grants credit. See credit_messages.h.
#pragma once

#include <map>
#include <set>

#include "channel/shard_transport.h"
#include "namespace/quota/credit_messages.h"

namespace canopy {

// Only the ledgers are durable. The credit of all shards together is at most 10% of a limit, or
// 100 inodes, which bounds the overshoot when a failover or a move loses the record of it.
class LedgerService {
 public:
  explicit LedgerService(ShardTransport& transport) : transport_(transport) {}

  void handle_report(std::string_view key, const UsageReport& report);
  // Polls do not wait for `shard` until record_activity.
  void handle_disconnect(ShardId shard);
  void record_activity(ShardId shard) { silent_shards_.erase(shard); }
  // Starts and ends polls, and returns the time of the next such step.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct Holder {
    Ticket ticket;  // Of its last report.
    Credit credit;  // An upper bound of its credit plus the usage that it has not reported.
    Credit need;
    ReportPurpose purpose = ReportPurpose::kUpdate;  // kUpdate once it is answered.
    uint64_t polled_ticket_number = 0;               // `ticket` at the start of the poll.
    bool is_written_off = false;                     // It has missed a poll.
    Nanoseconds report_ns = 0;
  };

  struct Poll {
    uint64_t number = 0;
    bool recalls_credit = false;
    std::set<ShardId> awaited_shards;
    QuotaCounters seen_recounts;  // Not 0 if the ledger's count has not been.
    Nanoseconds deadline_ns = 0;
  };

  struct Pool {
    std::map<ShardId, Holder> holders;
    std::optional<Poll> poll;
    uint64_t generation = 0;  // Under which this shard owns the ledger.
    bool has_polled = false;  // In `generation`.
    bool needs_poll = false;
    bool needs_recall = false;
    Nanoseconds next_poll_ns = 0;

    bool is_recalling() const { return poll && poll->recalls_credit; }
  };

  QuotaLedger load_ledger(QuotaId id) const;
  void record_holder(QuotaId id, Pool& pool, const QuotaLedger& ledger, const UsageReport& report);
  static bool is_overcommitted(const Pool& pool, const QuotaLedger& ledger);
  // Returns std::nullopt if the free credit does not cover the need of `holder`.
  std::optional<Credit> compute_grant(const Pool& pool, const Holder& holder,
                                      const QuotaLedger& ledger) const;
  void send_answer(QuotaId id, ShardId shard, Holder& holder, CreditAnswer answer);
  void start_poll(QuotaId id, Pool& pool, Nanoseconds now_ns);
  void finish_poll(QuotaId id, Pool& pool);
  // Returns the time of the next call.
  Nanoseconds advance_pool(QuotaId id, Pool& pool, Nanoseconds now_ns);
  void expire_holders(Nanoseconds now_ns);

  ShardTransport& transport_;
  std::map<QuotaId, Pool> pools_;
  std::set<QuotaId> polling_ids_;  // Of the pools that have or need a poll.
  std::set<ShardId> silent_shards_;
  uint64_t poll_count_ = 0;
  Nanoseconds next_expiry_ns_ = 0;
};

}  // namespace canopy
