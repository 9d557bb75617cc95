// Expires the trash of one shard, and keeps it within a byte limit. See journal/trash.md.
#pragma once

#include <map>

#include "model/record.h"
#include "namespace/directory_evictor.h"
#include "namespace/trash_clock.h"
#include "transaction/grant_issuer.h"
#include "transaction/owned_records.h"

namespace canopy {

// Takes part in the sweep of Table::kInode. Each pass samples the trash, and the next one evicts
// the excess: the oldest removals of the accounts that hold the most, in their largest trees.
// Only the state of its clock is stored.
class TrashCollector {
 public:
  TrashCollector(ShardTransport& transport, OwnedRecords& records, GrantIssuer& grant_issuer,
                 Gatherer& gatherer, uint64_t limit_bytes);

  // An operation on this shard has added about `byte_count` bytes.
  void record_removal(uint64_t byte_count);
  // Whether the removals need a slice before the sweeper's timer.
  bool is_slice_due() const;

  TrashClock& get_clock() { return clock_; }
  // Precedes the slices of each turn.
  void begin_turn() { clock_.observe_clocks(); }
  void begin_pass();
  // May change `record`.
  void visit_record(std::string_view key, std::string_view value, Record& record);
  // Applies the changes that visit_record has chosen.
  void finish_slice(bool is_pass_complete);
  // Evicts the directories that have proved empty.
  void finish_turn();

 private:
  struct Account {
    uint32_t uid = 0;
    bool is_shared = false;  // Holds the inodes that removals of other users need too.

    auto operator<=>(const Account&) const = default;
  };
  using TimesByTree = std::map<uint64_t, std::vector<Nanoseconds>>;
  struct Write {
    std::string key;
    std::string value;
    uint64_t directory = 0;  // Of a TrashEntry.
    bool is_eviction = false;
    uint64_t inode_number = 0;  // Of the removed inode.
  };

  // Whether the period of the removed directory `record` is over, apart from its extension.
  bool is_own_period_over(const Record& record) const;
  // Returns false if the record has to wait for the next pass.
  bool apply_write(Write& write);
  void apply_writes(std::vector<Write> writes);
  void choose_eviction_times();

  ShardTransport& transport_;
  OwnedRecords& records_;
  GrantIssuer& grant_issuer_;
  TrashClock clock_;
  DirectoryEvictor directory_evictor_;
  const uint64_t limit_bytes_;
  const uint64_t bytes_per_sample_;

  bool is_pass_running_ = false;
  uint64_t added_bytes_ = 0;    // Since the start of the last pass.
  uint64_t unswept_bytes_ = 0;  // Added, and not yet matched by slices.
  uint64_t unsampled_bytes_ = 0;
  std::map<Account, TimesByTree> sampled_times_;
  // Of the last removal to evict, by account and tree.
  std::map<std::pair<Account, uint64_t>, Nanoseconds> eviction_times_;
  std::vector<Write> writes_;  // Of the current slice.
};

}  // namespace canopy
