// The messages between a shard's CreditAccounts and the LedgerService of a quota.
//
// *Credit* is a volatile permission to add usage. The ledger grants at most what the limit leaves.
// A report with a ticket states the sender's whole credit, and voids the grants for earlier ones.
#pragma once

#include "model/quota_ledger.h"
#include "transaction/transaction.h"

namespace canopy {

inline constexpr uint64_t kUnlimitedCredit = UINT64_MAX;

inline uint64_t add_saturating(uint64_t left, uint64_t right) {
  return left + std::min(right, UINT64_MAX - left);
}
inline uint64_t subtract_saturating(uint64_t left, uint64_t right) {
  return left - std::min(left, right);
}

struct Credit {
  uint64_t inode_count = 0;
  uint64_t byte_count = 0;

  bool operator==(const Credit&) const = default;
  void add_credit(const Credit& other) {
    *this = {add_saturating(inode_count, other.inode_count),
             add_saturating(byte_count, other.byte_count)};
  }
  void use_credit(const Credit& used) {
    if (inode_count != kUnlimitedCredit)
      inode_count = subtract_saturating(inode_count, used.inode_count);
    if (byte_count != kUnlimitedCredit)
      byte_count = subtract_saturating(byte_count, used.byte_count);
  }
  bool covers_need(const Credit& need) const {
    return inode_count >= need.inode_count && byte_count >= need.byte_count;
  }
};
CANOPY_FIELDS(Credit, inode_count, byte_count)
inline constexpr std::array kCreditDimensions{&Credit::inode_count, &Credit::byte_count};

// Bounds the credit that the shards hold beyond the needs of waiting operations. Each shard's equal
// share of it comes on top.
Credit compute_credit_cap(const Quota& quota);
// The most that one operation may add to `ledger`. Below 90% of the byte limit it may pass that
// limit by 10%.
Credit compute_headroom(const QuotaLedger& ledger);

enum class ReportPurpose : uint8_t {
  kUpdate = 0,  // Has no answer.
  kRefill = 1,  // The answer waits for a poll only if the ledger cannot cover `need`.
  kPoll = 2,    // The answer waits for a poll.
};

// Sent to the ledger's key.
struct UsageReport {
  static constexpr KeyedType kType = KeyedType::kUsageReport;
  QuotaLedger update;
  ShardId shard = 0;
  Ticket ticket;  // If its number is 0, the report has only an update, and voids no answer.
  ReportPurpose purpose = ReportPurpose::kUpdate;
  Credit credit;
  Credit need;               // The largest of any one waiting operation.
  uint64_t poll_number = 0;  // Of the last UsagePoll that has arrived.
};
CANOPY_RECORD_FIELDS(UsageReport, update, shard, ticket, purpose, credit, need, poll_number)

// Asks for a UsageReport. The ledger sends it to all shards.
struct UsagePoll {
  static constexpr PeerMessageType kType = PeerMessageType::kUsagePoll;
  QuotaId id = 0;
  uint64_t number = 0;
  bool recalls_credit = false;
};
CANOPY_EXTENSIBLE_FIELDS(UsagePoll, id, number, recalls_credit)

struct CreditAnswer {
  static constexpr PeerMessageType kType = PeerMessageType::kCreditAnswer;
  QuotaId id = 0;
  Ticket ticket;  // Of the report.
  Credit grant;   // Adds to the credit.
  // Without the root. A recount count is 0 only if it was so throughout the poll.
  QuotaLedger ledger;
  // The last report of the receiver before a poll began that `ledger` includes; 0 without a poll.
  uint64_t polled_ticket_number = 0;
  bool has_ledger_moved = false;  // Then only `id` is set, and the shard repeats its report.
};
CANOPY_EXTENSIBLE_FIELDS(CreditAnswer, id, ticket, grant, ledger, polled_ticket_number,
                         has_ledger_moved)

// Precedes the handoffs of an export, so that the importer's first writes need no answer. The
// ledger learns of it only from later reports, so it is small, and made only far below the limits.
struct CreditTransfer {
  static constexpr PeerMessageType kType = PeerMessageType::kCreditTransfer;
  QuotaId id = 0;
  Nanoseconds quota_version = 0;
  Credit credit;
};
CANOPY_EXTENSIBLE_FIELDS(CreditTransfer, id, quota_version, credit)

// Sent to the key of a directory that has got a Recount.
struct RecountNotice {
  static constexpr KeyedType kType = KeyedType::kRecountNotice;
  uint64_t inode_number = 0;
};
CANOPY_RECORD_FIELDS(RecountNotice, inode_number)

// A record of Table::kParked holds the QuotaLedger update that a shard has yet to report.
inline std::string make_parked_update_key(QuotaId id) {
  std::string key(kParkedUsagePrefix);
  append_big_endian64(key, id);
  return key;
}
inline QuotaId get_parked_update_id(std::string_view key) {
  return load_padded_big_endian64(key, kParkedUsagePrefix.size());
}

}  // namespace canopy
