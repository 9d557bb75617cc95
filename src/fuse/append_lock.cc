#include "fuse/append_lock.h"

#include <fcntl.h>

#include <thread>

namespace canopy::fuse {
namespace {

// F_OFD_SETLKW could not be interrupted.
constexpr std::chrono::microseconds kMinPollInterval{50};
constexpr std::chrono::microseconds kMaxPollInterval{2000};
constexpr int kRetentionStepCount = 10;

}  // namespace

void AppendLock::Guard::release_lock() {
  if (!thread_lock_.owns_lock()) return;
  std::ignore = lock_->set_object_lock(F_UNLCK);
  thread_lock_.unlock();
}

uint64_t AppendLock::Guard::retain_lock() {
  const std::unique_lock thread_lock = std::move(thread_lock_);
  lock_->is_retained_ = true;
  return ++lock_->last_retention_id_;
}

Result<AppendLock::Guard> AppendLock::acquire_lock(bool is_exclusive,
                                                   absl::FunctionRef<Status()> check) {
  for (auto interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    std::unique_lock thread_lock(mutex_);
    if (std::exchange(is_retained_, false)) {
      retention_ended_.notify_all();
      return Guard(*this, std::move(thread_lock), /*was_retained=*/true);
    }
    // A stream of retained appends would otherwise starve the mounts that poll.
    std::this_thread::sleep_until(next_lock_time_);
    lock_time_ = std::chrono::steady_clock::now();
    const Status status = set_object_lock(is_exclusive ? F_WRLCK : F_RDLCK);
    if (status.is_ok()) return Guard(*this, std::move(thread_lock), /*was_retained=*/false);
    if (status.error != EAGAIN && status.error != EACCES) return status;
    thread_lock.unlock();
    std::this_thread::sleep_for(interval);
    RETURN_IF_ERROR(check());
  }
}

bool AppendLock::wait_for_retention_end(uint64_t retention_id, std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  const auto has_ended = [&] { return !is_retained_ || last_retention_id_ != retention_id; };
  for (int step = 0; step < kRetentionStepCount && timeout > timeout.zero(); ++step) {
    if (retention_ended_.wait_for(lock, timeout / kRetentionStepCount, has_ended)) break;
  }
  return has_ended();
}

void AppendLock::end_retention(std::optional<uint64_t> retention_id) {
  const std::lock_guard lock(mutex_);
  if (!is_retained_ || retention_id.value_or(last_retention_id_) != last_retention_id_) return;
  is_retained_ = false;
  std::ignore = set_object_lock(F_UNLCK);
  retention_ended_.notify_all();
  const auto now = std::chrono::steady_clock::now();
  if (now - lock_time_ > kMaxPollInterval) next_lock_time_ = now + kMaxPollInterval;
}

Status AppendLock::set_object_lock(int16_t type) const {
  const struct flock lock { .l_type = type };
  return get_call_status(fcntl(object_.get_descriptor(), F_OFD_SETLK, &lock));
}

}  // namespace canopy::fuse
