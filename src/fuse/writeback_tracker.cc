#include "fuse/writeback_tracker.h"

#include <algorithm>

#include "fuse/page_baselines.h"

namespace canopy::fuse {

void WritebackTracker::add_writeback(uint64_t offset, uint64_t size) {
  const std::lock_guard lock(mutex_);
  writebacks_[++last_sequence_] = {offset, size};
}

void WritebackTracker::remove_writeback(uint64_t offset) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find_if(
      writebacks_, [&](const auto& other) { return other.second.offset == offset; });
  if (entry != writebacks_.end()) writebacks_.erase(entry);
  removed_.notify_all();
}

void WritebackTracker::wait_for_writebacks(uint64_t offset, uint64_t length) {
  std::unique_lock lock(mutex_);
  // The range is rounded up to pages, and a write-back may end inside one.
  const uint64_t begin_offset = offset - offset % get_page_size();
  const auto is_awaited = [&, max_sequence = last_sequence_](const auto& entry) {
    const auto& [sequence, writeback] = entry;
    return sequence <= max_sequence && begin_offset < writeback.offset + writeback.size &&
           (length == 0 || writeback.offset < offset + length);
  };
  removed_.wait(lock, [&] { return std::ranges::none_of(writebacks_, is_awaited); });
}

}  // namespace canopy::fuse
