// The queries with which a mount checks the byte limit of an open file.
#pragma once

#include <memory>
#include <mutex>

#include "fuse/metadata_service.h"

namespace canopy::fuse {

// A CheckByteQuota on each.
struct QuotaQueries {
  PendingResponse file;
  PendingResponse directory;

  bool is_pending() const {
    return (file.valid() && !is_ready(file)) || (directory.valid() && !is_ready(directory));
  }
};

// Reports an outage from the timeout of a query until its response. One per mount. Thread-safe.
class QuotaOutageDetector {
 public:
  void record_timeout(std::shared_ptr<const QuotaQueries> queries) {
    const std::lock_guard lock(mutex_);
    late_queries_ = std::move(queries);
  }

  bool has_outage() const {
    const std::lock_guard lock(mutex_);
    return late_queries_ && late_queries_->is_pending();
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const QuotaQueries> late_queries_;  // Guarded by `mutex_`.
};

}  // namespace canopy::fuse
