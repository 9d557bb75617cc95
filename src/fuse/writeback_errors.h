// The failed write-backs of one open file. The kernel reports such a failure only once, and the
// storage once per descriptor of the object, which all local users of the file share.
#pragma once

#include <mutex>

#include "base/result.h"

namespace canopy::fuse {

// Thread-safe.
class WritebackErrors {
 public:
  // The number of losses that one file description need not report.
  using Cursor = uint64_t;

  // Returns `status`. An error of the storage fails every report until the last close, because the
  // state of the object is unknown.
  Status record_result(Status status) {
    if (status.is_ok()) return status;
    const std::lock_guard lock(mutex_);
    storage_error_ = status.error;
    is_reported_ = false;
    return status;
  }
  // Changes have not reached the intact object, as after a takeover. Returns EIO.
  Status record_loss() {
    const std::lock_guard lock(mutex_);
    ++loss_count_;
    is_reported_ = false;
    return {EIO};
  }

  // For a new description, which inherits only a loss that none has reported.
  Cursor make_cursor() {
    const std::lock_guard lock(mutex_);
    return reported_loss_count_;
  }
  // For a reply. Advances `cursor` unless `is_close`: an exec also closes, and ignores the result.
  // Without a `cursor`, reports every loss.
  Status report_error(Cursor* cursor = nullptr, bool is_close = false) {
    const std::lock_guard lock(mutex_);
    const bool has_loss = (cursor != nullptr ? *cursor : 0) < loss_count_;
    if (cursor != nullptr && !is_close) *cursor = loss_count_;
    reported_loss_count_ = loss_count_;
    is_reported_ = true;
    return {storage_error_ == 0 && has_loss ? EIO : storage_error_};
  }
  // The error that no report_error has returned yet, if any.
  Status get_unreported_error() {
    const std::lock_guard lock(mutex_);
    return {is_reported_ ? 0 : storage_error_ != 0 ? storage_error_ : EIO};
  }
  bool has_reported_storage_error() {
    const std::lock_guard lock(mutex_);
    return is_reported_ && storage_error_ != 0;
  }
  void clear_reported_storage_error() {
    const std::lock_guard lock(mutex_);
    if (is_reported_) storage_error_ = 0;
  }

 private:
  std::mutex mutex_;  // Guards the members below, and each Cursor.
  int storage_error_ = 0;
  uint64_t loss_count_ = 0;
  uint64_t reported_loss_count_ = 0;
  bool is_reported_ = true;
};

}  // namespace canopy::fuse
