// The counters of a quota. Its *ledger* is the sum of the updates that the shards have sent. The
// usage at a consistent cut also includes the updates that are parked or in a channel.
#pragma once

#include <absl/functional/function_ref.h>

#include "model/key.h"
#include "model/record.h"
#include "model/usage.h"

namespace canopy {

// A signed 128-bit integer, because two sparse files can overflow 64 bits.
struct ByteSum {
  uint64_t low = 0;
  int64_t high = 0;

  bool operator==(const ByteSum&) const = default;
  void add_sum(const ByteSum& other) {
    high += other.high + (__builtin_add_overflow(low, other.low, &low) ? 1 : 0);
  }
  void add_bytes(uint64_t byte_count, int sign) {
    add_sum(sign > 0 || byte_count == 0 ? ByteSum{byte_count} : ByteSum{-byte_count, -1});
  }
  uint64_t clamp_to_uint64() const { return high < 0 ? 0 : high > 0 ? UINT64_MAX : low; }
};
CANOPY_FIELDS(ByteSum, low, high)

// Totals, or a difference. Updates of different shards arrive in any order, so a total can be
// negative for a moment.
struct QuotaCounters {
  int64_t inode_count = 0;
  int64_t directory_count = 0;
  ByteSum byte_count;
  int64_t growing_recount_count = 0;    // The Recounts that list the quota in `added_ids`.
  int64_t shrinking_recount_count = 0;  // The same for `removed_ids`.
  // Of the inodes whose only names in the quota are trash entries. The other counts omit them.
  int64_t trash_inode_count = 0;
  ByteSum trash_byte_count;

  bool operator==(const QuotaCounters&) const = default;
  bool has_recounts() const { return growing_recount_count != 0 || shrinking_recount_count != 0; }
  void add_counters(const QuotaCounters& other);
  Usage get_usage() const;
};
CANOPY_EXTENSIBLE_FIELDS(QuotaCounters, inode_count, directory_count, byte_count,
                         growing_recount_count, shrinking_recount_count, trash_inode_count,
                         trash_byte_count)

// The payload of a SessionRecord, and also an update of one. No transaction reads or writes it.
struct QuotaLedger {
  QuotaCounters counters;
  // A copy, for the operations that do not know the root. The higher version wins.
  Quota quota;
  InodeAddress root;  // Without a key once the quota or its root is removed.

  bool has_root() const { return !root.key.empty(); }
  void apply_update(const QuotaLedger& update);
  // Empty if the record is not needed.
  std::string encode_value() const;
};
CANOPY_EXTENSIBLE_FIELDS(QuotaLedger, counters, quota, root)

// The ledgers lie in one slot of the root directory.
inline constexpr uint64_t kQuotaLedgerHash = (uint64_t{7} << 32) + 1;
inline std::string make_ledger_key(QuotaId id) {
  return make_inode_key(make_record_key({.hash = kQuotaLedgerHash}), id);
}
// The quota whose ledger has the key `key`, if any.
std::optional<QuotaId> parse_ledger_key(std::string_view key);

// Releases 0.2 and 0.3 stored a registry of the quota roots, and the result of each one's last
// scan.
using OldQuotaRegistry = std::vector<InodeAddress>;
inline std::string make_old_measurement_key(uint64_t inode_number) {
  return make_inode_key(make_record_key({.hash = uint64_t{7} << 32}), inode_number);
}
const std::string& get_old_quota_registry_key();

inline bool is_live_quota_root(const Inode& inode) {
  return inode.is_quota_root() && inode.attributes.link_count > 0;
}
// Such a file can still grow, so its bytes count toward the limits, also in the trash.
inline bool is_written_orphan(const Inode& inode) {
  return inode.attributes.link_count == 0 && inode.attributes.writer_count > 0;
}
// Whether `inode` counts in the trash of the quota of `charge`, which is one of its own.
inline bool counts_as_trash(const Inode& inode, const QuotaCharge& charge) {
  return charge.link_count == 0 && charge.trash_count > 0 && !is_written_orphan(inode);
}
// The size of a regular file, or its allocated bytes if preallocation has made those larger.
uint64_t compute_charged_bytes(const Inode& inode);
// Adds what `inode` contributes, times `sign`, to `get_counters(id)` for each quota.
void add_inode_usage(const Inode& inode, int sign,
                     absl::FunctionRef<QuotaCounters&(QuotaId)> get_counters);

}  // namespace canopy
