// What the QuotaGuards of one mount share.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "fuse/metadata_service.h"

namespace canopy::fuse {

// Divides the growth of the files that are in quotas into *periods* of kPeriodBytes. A file may
// grow in a period once a server has found room in it, and is reported at its end. Thread-safe.
class QuotaBudget {
 public:
  static constexpr uint64_t kPeriodBytes = 16 << 20;
  using FileSizes = std::map<uint64_t, uint64_t>;  // By inode number.

  // Starts a new period if `byte_count` does not fit. The caller must then report the result.
  FileSizes take_bytes(uint64_t byte_count, Nanoseconds now_ns) {
    const std::lock_guard lock(mutex_);
    used_bytes_ += byte_count;
    if (used_bytes_ <= kPeriodBytes) return {};
    used_bytes_ = byte_count;
    period_start_ns_ = now_ns;
    return std::exchange(unreported_sizes_, {});
  }
  Nanoseconds get_period_start_ns() const {
    const std::lock_guard lock(mutex_);
    return period_start_ns_;
  }
  void record_size(uint64_t inode_number, uint64_t size) {
    const std::lock_guard lock(mutex_);
    unreported_sizes_[inode_number] = std::max(unreported_sizes_[inode_number], size);
  }
  // Returns 0 if the file has none.
  uint64_t take_unreported_size(uint64_t inode_number) {
    const std::lock_guard lock(mutex_);
    const auto entry = unreported_sizes_.extract(inode_number);
    return entry ? entry.mapped() : 0;
  }

  // An outage lasts from the timeout of a query until its response.
  void record_timeout(std::shared_ptr<const PendingResponse> query) {
    const std::lock_guard lock(mutex_);
    late_query_ = std::move(query);
  }
  bool has_outage() const {
    const std::lock_guard lock(mutex_);
    return late_query_ && !is_ready(*late_query_);
  }

 private:
  mutable std::mutex mutex_;  // Guards all members.
  uint64_t used_bytes_ = 0;
  Nanoseconds period_start_ns_ = 0;
  FileSizes unreported_sizes_;
  std::shared_ptr<const PendingResponse> late_query_;
};

}  // namespace canopy::fuse
