// The part of a replica's log that is in memory.
#pragma once

#include <deque>
#include <optional>

#include "replication/messages.h"
#include "storage/logged_store.h"

namespace canopy {

// Holds the entries after a base position. Index arguments must be in (base, last]; where no entry
// is accessed, the base index is valid too.
class EntryLog {
 public:
  explicit EntryLog(LogPosition base) : base_(base) {}

  uint64_t get_base_index() const { return base_.index; }
  uint64_t get_last_index() const { return base_.index + entries_.size(); }
  LogPosition get_position(uint64_t index) const;
  LogPosition get_last_position() const { return get_position(get_last_index()); }
  // `position` may be any position.
  bool contains_position(LogPosition position) const;
  const Changes& get_changes(uint64_t index) const { return get_entry(index).changes; }
  // The size of the entries in (`after_index`, `last_index`], without their undo.
  uint64_t count_bytes(uint64_t after_index, uint64_t last_index) const {
    return get_end_offset(last_index) - get_end_offset(after_index);
  }

  // The entries after `after_index`, until their size reaches `max_bytes`. Points into the log.
  LogExcerpt make_excerpt(uint64_t after_index, uint64_t max_bytes) const;
  LogSummary make_summary(uint64_t committed_index) const;
  // The last index at which the other log equals this one; std::nullopt if that precedes the base.
  std::optional<uint64_t> find_common_index(const LogSummary& other) const;

  void append_entry(Epoch epoch, Changes changes);
  void release_undo(uint64_t index);
  void truncate_after(uint64_t index);
  void remove_first_entry();

 private:
  struct Entry {
    Epoch epoch = 0;
    Changes changes;
    uint64_t end_offset = 0;  // Running sum of the entries' sizes.
  };

  size_t get_slot(uint64_t index) const;
  const Entry& get_entry(uint64_t index) const { return entries_[get_slot(index)]; }
  uint64_t get_end_offset(uint64_t index) const;
  // The last position with at most `epoch`, or the base if there is none.
  LogPosition find_epoch_end(Epoch epoch) const;

  LogPosition base_;
  uint64_t base_offset_ = 0;
  std::deque<Entry> entries_;
};

}  // namespace canopy
