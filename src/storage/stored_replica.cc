#include "storage/stored_replica.h"

#include "base/check.h"

namespace canopy {

LogOffset StoredReplica::find_replay_start(uint64_t start_index) const {
  const uint64_t first_index = std::max(start_index, row_.checkpoint.start.index) + 1;
  if (first_index > get_last_index()) return kNoLogOffset;
  return std::prev(segment_starts_.upper_bound(first_index))->second;
}

void StoredReplica::add_entry(const EntryRecord& entry, LogOffset segment_start) {
  const uint64_t index = entry.position.index;
  commit_entries(entry.committed_index);
  CHECK_INVARIANT(index > row_.committed_index && index <= get_last_index() + 1,
                  "shard={} index={} committed_index={} last_index={}", row_.shard, index,
                  row_.committed_index, get_last_index());
  uncommitted_entries_.resize(index - 1 - row_.committed_index);
  uncommitted_entries_.push_back({entry.position.epoch, std::string(entry.redo)});
  segment_starts_.erase(segment_starts_.lower_bound(index), segment_starts_.end());
  if (segment_starts_.empty() || segment_starts_.rbegin()->second != segment_start) {
    segment_starts_[index] = segment_start;
  }
}

void StoredReplica::commit_entries(uint64_t committed_index) {
  CHECK_INVARIANT(committed_index <= get_last_index(), "shard={} committed_index={} last_index={}",
                  row_.shard, committed_index, get_last_index());
  for (; row_.committed_index < committed_index; ++row_.committed_index) {
    uncommitted_entries_.pop_front();
  }
}

void StoredReplica::set_checkpoint(const CheckpointReference& checkpoint) {
  const uint64_t start_index = checkpoint.start.index;
  CHECK_INVARIANT(start_index >= row_.checkpoint.start.index && start_index <= row_.committed_index,
                  "shard={} start_index={} previous_start_index={} committed_index={}", row_.shard,
                  start_index, row_.checkpoint.start.index, row_.committed_index);
  row_.checkpoint = checkpoint;
  const auto next = segment_starts_.upper_bound(start_index + 1);
  if (next != segment_starts_.begin())
    segment_starts_.erase(segment_starts_.begin(), std::prev(next));
}

}  // namespace canopy
