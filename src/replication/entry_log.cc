#include "replication/entry_log.h"

#include <algorithm>

#include "base/check.h"

namespace canopy {

size_t EntryLog::get_slot(uint64_t index) const {
  CHECK_INVARIANT(index > base_.index && index <= get_last_index(), "index={}, expected ({}, {}]",
                  index, base_.index, get_last_index());
  return index - base_.index - 1;
}

uint64_t EntryLog::get_end_offset(uint64_t index) const {
  return index == base_.index ? base_offset_ : get_entry(index).end_offset;
}

LogPosition EntryLog::get_position(uint64_t index) const {
  return index == base_.index ? base_ : LogPosition{get_entry(index).epoch, index};
}

bool EntryLog::contains_position(LogPosition position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

LogPosition EntryLog::find_epoch_end(Epoch epoch) const {
  const auto end = std::partition_point(entries_.begin(), entries_.end(),
                                        [&](const Entry& entry) { return entry.epoch <= epoch; });
  return get_position(base_.index + (end - entries_.begin()));
}

LogExcerpt EntryLog::make_excerpt(uint64_t after_index, uint64_t max_bytes) const {
  LogExcerpt excerpt{.previous = get_position(after_index)};
  for (uint64_t index = after_index;
       index < get_last_index() && count_bytes(after_index, index) < max_bytes; ++index) {
    const Entry& entry = get_entry(index + 1);
    excerpt.entries.push_back({entry.epoch, entry.changes.redo});
  }
  return excerpt;
}

LogSummary EntryLog::make_summary(uint64_t committed_index) const {
  const Epoch committed_epoch = get_position(committed_index).epoch;
  LogSummary summary{get_last_position()};
  while (summary.back().epoch > committed_epoch) {
    summary.push_back(find_epoch_end(summary.back().epoch - 1));
  }
  return summary;
}

// Two logs with entries of one epoch are prefixes of that epoch's log up to those entries.
std::optional<uint64_t> EntryLog::find_common_index(const LogSummary& other) const {
  for (const LogPosition& other_end : other) {
    const LogPosition own_end = find_epoch_end(other_end.epoch);
    const uint64_t index = std::min(own_end.index, other_end.index);
    if (own_end.epoch == other_end.epoch && index >= base_.index) return index;
  }
  return std::nullopt;
}

void EntryLog::append_entry(Epoch epoch, Changes changes) {
  const LogPosition last = get_last_position();
  CHECK_INVARIANT(epoch >= last.epoch, "epoch={} follows epoch={}", epoch, last.epoch);
  const uint64_t end_offset = get_end_offset(last.index) + sizeof(Entry) + changes.redo.size();
  entries_.push_back({epoch, std::move(changes), end_offset});
}

void EntryLog::release_undo(uint64_t index) {
  std::string().swap(entries_[get_slot(index)].changes.undo);
}

void EntryLog::truncate_after(uint64_t index) {
  if (index < get_last_index()) entries_.resize(get_slot(index + 1));
}

void EntryLog::remove_first_entry() {
  base_offset_ = get_end_offset(base_.index + 1);
  base_ = get_position(base_.index + 1);
  entries_.pop_front();
}

}  // namespace canopy
