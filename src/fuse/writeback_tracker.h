// The write-backs of one file that the mount has received and not yet executed.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

namespace canopy::fuse {

// Thread-safe.
class WritebackTracker {
 public:
  void add_writeback(uint64_t offset, uint64_t size);
  // Must precede the reply, after which the kernel can send another write-back of these pages.
  void remove_writeback(uint64_t offset);
  // Waits for those that overlap the range, but not for later ones. A `length` of 0 has no end.
  void wait_for_writebacks(uint64_t offset, uint64_t length);

 private:
  struct Writeback {
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable removed_;
  std::map<uint64_t, Writeback> writebacks_;  // By sequence number.
  uint64_t last_sequence_ = 0;
};

}  // namespace canopy::fuse
