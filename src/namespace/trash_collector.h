// Expires the trash of one shard, and keeps it within a byte limit. See journal/trash.md.
#pragma once

#include <map>

#include "model/record.h"
#include "transaction/grant_issuer.h"
#include "transaction/owned_records.h"

namespace canopy {

// Takes part in the sweep of Table::kInode. Each pass samples the trash, and the next one evicts
// the excess: the oldest removals of the accounts, pairs of a tree and a user, that hold the most.
// All its state is volatile.
class TrashCollector {
 public:
  TrashCollector(ShardTransport& transport, OwnedRecords& records, GrantIssuer& grant_issuer,
                 uint64_t limit_bytes);

  // An operation on this shard has added about `byte_count` bytes.
  void record_removal(uint64_t byte_count);
  // Whether the removals need a slice before the sweeper's timer.
  bool is_slice_due() const;

  // May change `record`.
  void visit_record(std::string_view key, size_t value_size, Record& record);
  // Applies the changes that visit_record has chosen.
  void finish_slice(bool is_pass_complete);

 private:
  using Account = std::pair<uint64_t, uint32_t>;

  void choose_eviction_times();

  ShardTransport& transport_;
  OwnedRecords& records_;
  GrantIssuer& grant_issuer_;
  const uint64_t limit_bytes_;
  const uint64_t bytes_per_sample_;

  bool is_pass_running_ = false;
  uint64_t added_bytes_ = 0;    // Since the start of the last pass.
  uint64_t unswept_bytes_ = 0;  // Added, and not yet matched by slices.
  uint64_t unsampled_bytes_ = 0;
  std::map<Account, std::vector<Nanoseconds>> sampled_times_;
  std::map<Account, Nanoseconds> eviction_times_;  // Of the last removal to evict.
  std::vector<KeyValue> writes_;                   // Of the current slice.
};

}  // namespace canopy
