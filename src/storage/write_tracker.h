// Tells a primary whether a read of the namespace has seen an uncommitted write.
#pragma once

#include <algorithm>
#include <vector>

#include "storage/mutation_batch.h"

namespace canopy {

// Counts the log entries of one LoggedStore from 1. 0 stands for all earlier ones.
using EntryNumber = uint64_t;

// Remembers the last entry that wrote each slot and each directory. Hashes keys to buckets, so it
// can name a later entry but never an earlier one.
class WriteTracker {
 public:
  // Present or absent, in Table::kEntry or Table::kInode.
  EntryNumber find_record_write(std::string_view key) const {
    return slots_[compute_slot_bucket(key, get_placement(key))];
  }
  // Of the entries and the time of a directory.
  EntryNumber find_directory_write(std::string_view placement) const {
    return directories_[compute_bucket(placement)];
  }
  // Whether `number`, and every write to unnamed keys, is committed.
  bool is_committed(EntryNumber number) const {
    return std::max(number, range_write_) <= committed_;
  }

  EntryNumber get_current_entry() const { return current_; }
  EntryNumber get_committed_entry() const { return committed_; }

  void record_write(Table table, std::string_view key) {
    if (table == Table::kDirectoryTime) directories_[compute_bucket(key)] = current_;
    if (table != Table::kEntry && table != Table::kInode) return;
    const std::string_view placement = get_placement(key);
    slots_[compute_slot_bucket(key, placement)] = current_;
    if (table == Table::kEntry) directories_[compute_bucket(placement)] = current_;
  }
  // The current entry may change any record.
  void record_range_write() { range_write_ = current_; }
  void finish_entry() { ++current_; }
  // Of the finished entries.
  void set_uncommitted_count(uint64_t count) { committed_ = current_ - 1 - count; }

 private:
  static constexpr size_t kBucketCount = 4096;

  static size_t compute_bucket(std::string_view key) { return hash_last_word(key) % kBucketCount; }
  static size_t compute_slot_bucket(std::string_view key, std::string_view placement) {
    return compute_bucket(key.substr(0, placement.size() + kStepSize));
  }

  EntryNumber current_ = 1;
  EntryNumber committed_ = 0;
  EntryNumber range_write_ = 0;
  std::vector<EntryNumber> slots_ = std::vector<EntryNumber>(kBucketCount);
  std::vector<EntryNumber> directories_ = std::vector<EntryNumber>(kBucketCount);
};

}  // namespace canopy
