#include "fuse/lock_wait.h"

#include <utility>

namespace canopy::fuse {

void LockWaitTable::notify_wait(uint64_t wait_id) {
  const std::lock_guard lock(mutex_);
  const auto entry = waits_.find(wait_id);
  if (entry == waits_.end()) return;
  entry->second->is_notified_ = true;
  entry->second->notified_.notify_one();
}

LockWait::LockWait(LockWaitTable& table) : table_(table) {
  const std::lock_guard lock(table_.mutex_);
  id_ = ++table_.last_id_;
  table_.waits_[id_] = this;
}

LockWait::~LockWait() {
  const std::lock_guard lock(table_.mutex_);
  table_.waits_.erase(id_);
}

bool LockWait::wait_until_due(std::chrono::milliseconds timeout) {
  std::unique_lock lock(table_.mutex_);
  notified_.wait_for(lock, timeout, [&] { return is_notified_; });
  return std::exchange(is_notified_, false) || Clock::now() >= retry_time_;
}

}  // namespace canopy::fuse
