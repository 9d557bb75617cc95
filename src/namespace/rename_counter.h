// Detects the inline files whose chain of forwarding records keeps growing. Volatile.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "model/key.h"
#include "model/record.h"

namespace canopy {

// Counts a sample of the renames, so it needs a small fraction of the forwarding records' memory.
class RenameCounter {
 public:
  // Returns true after about 64 recent calls for one inode, and never before the fourth.
  bool record_rename(const Attributes& attributes) {
    if (hash_name(encode(attributes.ctime_ns)) % kSampleInterval != 0) return false;
    const auto previous = previous_counts_.find(attributes.inode_number);
    return ++counts_[attributes.inode_number] +
               (previous == previous_counts_.end() ? 0 : previous->second) >=
           kMaxSampleCount;
  }

  // A rename counts for one to two times `retention_ns`.
  void expire_counts(Nanoseconds now_ns, Nanoseconds retention_ns) {
    if (now_ns < next_expiry_ns_) return;
    next_expiry_ns_ = now_ns + retention_ns;
    previous_counts_ = std::exchange(counts_, {});
  }

 private:
  static constexpr uint64_t kSampleInterval = 16;
  static constexpr uint32_t kMaxSampleCount = 4;

  // Both are keyed by inode number.
  absl::flat_hash_map<uint64_t, uint32_t> counts_;
  absl::flat_hash_map<uint64_t, uint32_t> previous_counts_;
  Nanoseconds next_expiry_ns_ = 0;
};

}  // namespace canopy
