#include "fuse/snapshot_barrier.h"

#include <absl/cleanup/cleanup.h>

namespace canopy::fuse {
namespace {

constexpr uint32_t kRenewalCountBeforeIdle = 8;  // One session timeout.
constexpr Nanoseconds kPollIntervalNs = 100 * kMillisecond;
// A snapshot reads the size of an unsettled file from its object, and the next write copies that.
constexpr Nanoseconds kSettlementTimeoutNs = kSecond;
constexpr size_t kMaxSettlementTaskCount = 32;

}  // namespace

uint32_t SnapshotBarrier::get_pause_count() const {
  const Lock lock(mutex_);
  return pause_count_;
}

bool SnapshotBarrier::is_drained() const {
  const Lock lock(mutex_);
  return pause_count_ % 2 == 1 && running_change_count_ == 0;
}

Result<uint32_t> SnapshotBarrier::wait_until_open(Caller& caller) {
  Lock lock(mutex_);
  while (pause_count_ % 2 == 1) {
    unused_renewal_count_ = 0;
    idle_count_ += idle_count_ % 2;
    if (status_.idle_count != idle_count_) {
      NonRepeatableCaller writer(caller);
      if (send_acknowledgement(writer, lock).error == EINTR) return Status{EINTR};
    }
    if (is_pausing() && !is_pause_running_) {
      lock.unlock();
      metadata_.handle_notice({}, {NoticeKind::kPause});
      lock.lock();
    }
    const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + kPollIntervalNs;
    RETURN_IF_ERROR(metadata_.wait_until(caller, changed_, lock, [&] {
      return pause_count_ % 2 == 0 || clock_.get_monotonic_ns() >= deadline_ns;
    }));
  }
  return uint32_t{pause_count_};
}

bool SnapshotBarrier::try_begin_change(uint32_t pause_count) {
  const Lock lock(mutex_);
  if (pause_count != pause_count_ || pause_count % 2 == 1) return false;
  ++running_change_count_;
  return true;
}

void SnapshotBarrier::end_change() {
  const Lock lock(mutex_);
  if (--running_change_count_ == 0 && pause_count_ % 2 == 1) changed_.notify_all();
}

void SnapshotBarrier::add_writer(const void* writer, uint64_t inode_number) {
  const Lock lock(mutex_);
  writers_.emplace(writer, inode_number);
  unused_renewal_count_ = 0;
}

void SnapshotBarrier::remove_writer(const void* writer) {
  const Lock lock(mutex_);
  writers_.erase(writer);
}

uint64_t SnapshotBarrier::prepare_renewal() {
  const Lock lock(mutex_);
  if (!writers_.empty() || !status_.has_snapshots) {
    unused_renewal_count_ = 0;
  } else if (++unused_renewal_count_ >= kRenewalCountBeforeIdle) {
    idle_count_ |= 1;
  }
  update_pause_count();
  return idle_count_;
}

bool SnapshotBarrier::apply_renewal(SessionId session, const PauseStatus& status) {
  const Lock lock(mutex_);
  if (std::exchange(session_, session) != session) {
    status_ = {};
    paused_version_ = 0;
  }
  apply_status(status);
  return status_.needs_acknowledgement && !is_pause_running_;
}

// Replies can overtake each other. One that is outdated may not end the wait of an idle mount.
void SnapshotBarrier::apply_status(const PauseStatus& status) {
  const uint64_t idle_count = std::max(status_.idle_count, status.idle_count);
  if (status.version >= status_.version) status_ = status;
  status_.idle_count = idle_count;
  update_pause_count();
}

void SnapshotBarrier::update_pause_count() {
  const bool must_wait = is_pausing() || idle_count_ % 2 == 1 || status_.idle_count != idle_count_;
  if (must_wait == (pause_count_ % 2 == 1)) return;
  ++pause_count_;
  changed_.notify_all();
}

Status SnapshotBarrier::send_acknowledgement(Caller& caller, Lock& lock) {
  const AcknowledgePause call{session_, paused_version_, idle_count_};
  lock.unlock();
  Result<Response> response =
      metadata_.execute_call(caller, get_session_table_handle(call.session), call);
  lock.lock();
  RETURN_IF_ERROR(response.get_status());
  if (call.session == session_) apply_status(decode<PauseStatus>(response.get_value().value));
  return {};
}

void SnapshotBarrier::run_pause(Caller& caller, const Host& host) {
  Lock lock(mutex_);
  has_notice_ = true;
  changed_.notify_all();
  if (std::exchange(is_pause_running_, true)) return;
  const absl::Cleanup end_pause = [&] { is_pause_running_ = false; };
  // After a failure, a renewal or a waiting change starts this again.
  while (std::exchange(has_notice_, false) || is_pausing()) {
    if (!send_acknowledgement(caller, lock).is_ok()) return;
    if (!is_pausing()) continue;
    if (paused_version_ != status_.version) {
      const std::pair pause(session_, status_.version);
      if (running_change_count_ == 0) {
        wait_for_settlements(caller, lock, host);
        if (pause == std::pair(session_, status_.version)) paused_version_ = status_.version;
        continue;
      }
    }
    const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + kPollIntervalNs;
    const auto is_due = [&] {
      return has_notice_ || clock_.get_monotonic_ns() >= deadline_ns ||
             (paused_version_ != status_.version && running_change_count_ == 0);
    };
    if (!metadata_.wait_until(caller, changed_, lock, is_due).is_ok()) return;
  }
}

void SnapshotBarrier::wait_for_settlements(Caller& caller, Lock& lock, const Host& host) {
  struct Queue {
    std::vector<uint64_t> inode_numbers;
    size_t unfinished_count = 0;
  };
  const auto queue = std::make_shared<Queue>();  // Guarded by `mutex_`.
  for (const auto& [writer, inode_number] : writers_) queue->inode_numbers.push_back(inode_number);
  std::ranges::sort(queue->inode_numbers);
  const size_t file_count = queue->unfinished_count = queue->inode_numbers.size();
  const auto settle_files = [this, queue, settle_file = host.settle_file](Caller& worker) {
    Lock queue_lock(mutex_);
    while (!queue->inode_numbers.empty() && is_pausing()) {
      const uint64_t inode_number = queue->inode_numbers.back();
      queue->inode_numbers.pop_back();
      queue_lock.unlock();
      settle_file(worker, inode_number);
      queue_lock.lock();
      if (--queue->unfinished_count == 0) changed_.notify_all();
    }
  };
  lock.unlock();
  for (size_t count = std::min(file_count, kMaxSettlementTaskCount); count > 0; --count)
    host.start_task(settle_files);
  lock.lock();
  const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + kSettlementTimeoutNs;
  std::ignore = metadata_.wait_until(caller, changed_, lock, [&] {
    return queue->unfinished_count == 0 || !is_pausing() ||
           clock_.get_monotonic_ns() >= deadline_ns;
  });
}

}  // namespace canopy::fuse
