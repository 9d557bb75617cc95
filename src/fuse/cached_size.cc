#include "fuse/cached_size.h"

#include <future>

namespace canopy::fuse {
namespace {

// A call on the mount's own descriptor can wait for the system call of the thread that awaits it.
constexpr std::chrono::seconds kOwnCallTimeout{1};
// The kernel may be waiting for the page locks of a fill, until that fails for the first time.
constexpr std::chrono::milliseconds kFirstFillTimeout{5};
constexpr std::chrono::milliseconds kRepeatedFillTimeout{200};
constexpr std::chrono::microseconds kLoweringPollInterval{200};
// Each other reply for the file can make the kernel discard an attempt.
constexpr int kMaxLoweringAttemptCount = 1000;

}  // namespace

void CachedSize::start_tracking(SizeRange sizes) {
  const std::lock_guard lock(mutex_);
  last_seen_size_ = sizes.min;
  add_size(sizes.min);
  add_size(sizes.max);
}

SizeRange CachedSize::stop_tracking() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  return is_lowering_ ? kUnknownSizes : current_;
}

uint64_t CachedSize::get_min_size() const {
  const std::lock_guard lock(mutex_);
  return current_.min;
}

SizeRange CachedSize::get_usable_sizes() const {
  const std::lock_guard lock(mutex_);
  return usable_;
}

bool CachedSize::has_lowering_failed() const {
  const std::lock_guard lock(mutex_);
  return has_lowering_failed_;
}

std::optional<uint64_t> CachedSize::fetch_kernel_size() {
  const auto promise = std::make_shared<std::promise<std::optional<uint64_t>>>();
  std::future<std::optional<uint64_t>> size = promise->get_future();
  const auto read_size = [=, this](Caller& /*caller*/) { promise->set_value(kernel_.read_size()); };
  if (!kernel_.start_task(read_size) || size.wait_for(kOwnCallTimeout) != std::future_status::ready)
    return std::nullopt;
  return size.get();
}

void CachedSize::add_size(uint64_t size) {
  current_.add_size(size);
  usable_.add_size(size);
}

void CachedSize::bind_size(uint64_t size, bool may_cut_pages) {
  binding_reply_ = {size, may_cut_pages, Clock::now() + kOwnCallTimeout};
  has_refused_fill_ = false;
}

uint64_t CachedSize::get_cut_size() const {
  const bool is_cutting = binding_reply_ && binding_reply_->may_cut_pages;
  return std::min(lowered_size_, is_cutting ? binding_reply_->size : UINT64_MAX);
}

bool CachedSize::may_undo_lowering(uint64_t lowering_count, uint64_t size) const {
  return lowering_count_ != lowering_count && size > last_lowering_size_;
}

void CachedSize::record_lowering(uint64_t size) {
  ++lowering_count_;
  last_lowering_size_ = size;
}

// The result reflects each change that this mount has recorded, and cannot undo a lowering.
Result<uint64_t> CachedSize::read_current_size(Lock& lock, Caller& caller) {
  while (true) {
    const uint64_t truncation_count = truncation_count_;
    const uint64_t lowering_count = lowering_count_;
    const uint64_t write_count = write_count_;
    lock.unlock();
    Result<uint64_t> size = read_size_(caller);
    lock.lock();
    if (!size.get_status().is_ok()) return size;
    if (truncation_count_ != truncation_count ||
        may_undo_lowering(lowering_count, size.get_value()))
      continue;
    return std::max(size.get_value(), write_count_ == write_count ? 0 : last_write_end_offset_);
  }
}

Result<uint64_t> CachedSize::confirm_size(Lock& lock, Caller& caller, uint64_t observed_size) {
  if (current_.is_exactly(observed_size) || truncation_count_ + lowering_count_ + write_count_ == 0)
    return observed_size;
  return read_current_size(lock, caller);
}

Result<uint64_t> CachedSize::raise_over_pages(Lock& lock, Caller& caller, uint64_t size) {
  while (!try_raise_over_pages(lock, size)) {
    ASSIGN_OR_RETURN(current_size, read_current_size(lock, caller));
    size = current_size;
  }
  return size;
}

// The last page ends with zeros, where another mount has written since. It may also have rewritten
// the others, which a cached read must then show.
bool CachedSize::try_raise_over_pages(Lock& lock, uint64_t size) {
  const bool is_shrunk = size < std::exchange(last_seen_size_, size) && has_cached_reads;
  const PageRange tail = has_cached_reads ? kAllPages : get_page_range(current_.min);
  if ((size > current_.min || is_shrunk) && !pages_.is_mappable() && pages_.has_pages(tail)) {
    const uint64_t truncation_count = truncation_count_;
    const uint64_t lowering_count = lowering_count_;
    lock.unlock();
    pages_.invalidate_pages(tail);
    lock.lock();
    if (truncation_count_ != truncation_count) return true;
    if (may_undo_lowering(lowering_count, size)) return false;
  }
  return try_raise_size(lock, size);
}

void CachedSize::raise_size(Lock& lock, uint64_t size) {
  while (!try_raise_size(lock, size)) {
  }
}

bool CachedSize::try_raise_size(Lock& lock, uint64_t size) {
  if (binding_reply_ && size > binding_reply_->size) {
    const uint64_t lowering_count = lowering_count_;
    const uint64_t truncation_count = truncation_count_;
    const Clock::time_point deadline = binding_reply_->deadline;
    if (Clock::now() < deadline) start_synchronization(lock);
    changed_.wait_until(lock, deadline,
                        [&] { return !binding_reply_ || binding_reply_->deadline != deadline; });
    if (truncation_count_ != truncation_count) return true;
    if (may_undo_lowering(lowering_count, size)) return false;
    if (binding_reply_ && binding_reply_->deadline != deadline) return try_raise_size(lock, size);
  }
  if (is_stopped_ || size == 0 || size < current_.min || (size == current_.min && is_confirmed_))
    return true;
  // If the kernel's size is larger already, an earlier reply could still lower it.
  if (size > current_.min) kernel_.discard_outstanding_attributes();
  if (!kernel_.raise_size(size)) return true;
  current_.raise_to(size);
  is_confirmed_ = true;
  usable_.add_size(size);
  return true;
}

void CachedSize::raise_size(uint64_t size) {
  Lock lock(mutex_);
  raise_size(lock, size);
}

Result<uint64_t> CachedSize::report_size(Caller& caller, uint64_t observed_size, SizeReply reply) {
  Lock lock(mutex_);
  if (reply == SizeReply::kBinding) {  // The earlier holders of the inode lock have finished.
    binding_reply_.reset();
    has_unplaced_write_ = false;
    is_confirmed_ = true;
  }
  ASSIGN_OR_RETURN(size, confirm_size(lock, caller, observed_size));
  const bool is_mappable = pages_.is_mappable();
  const bool is_changed = !current_.is_exactly(size);
  if (is_mappable || has_cached_reads || (is_changed && pages_.has_pages())) {
    ASSIGN_OR_RETURN(raised_size, raise_over_pages(lock, caller, size));
    size = raised_size;
  }
  if (is_changed && (needs_exact_sizes || (is_mappable && current_.max > size)))
    start_synchronization(lock);
  if (reply == SizeReply::kBinding) {
    // No caller sees this size, so a known one can stay.
    if (is_mappable && current_.min == current_.max) size = current_.min;
    add_size(size);
    bind_size(size, /*may_cut_pages=*/current_.min != current_.max);
  } else if (is_mappable && !current_.is_exactly(size) && !has_lowering_failed_) {
    kernel_.discard_outstanding_attributes();
  } else {
    add_size(size);
  }
  return size;
}

uint64_t CachedSize::bind_min_size() {
  const std::lock_guard lock(mutex_);
  bind_size(current_.min, /*may_cut_pages=*/current_.min != current_.max);
  return current_.min;
}

Result<uint64_t> CachedSize::update_size(Caller& caller, uint64_t observed_size, bool may_lower) {
  Lock lock(mutex_);
  ASSIGN_OR_RETURN(size, confirm_size(lock, caller, observed_size));
  if (size > current_.min) {
    ASSIGN_OR_RETURN(raised_size, raise_over_pages(lock, caller, size));
    size = raised_size;
  }
  // The file may have grown and shrunk since the kernel has got this size.
  if (may_lower) record_lowering(size);
  if (may_lower && current_.max > size && !has_lowering_failed_) wait_for_lowering(lock, caller);
  return size;
}

void CachedSize::wait_for_lowering(Lock& lock, Caller& caller) {
  const auto is_done = std::make_shared<bool>(false);
  const auto lower = [=, this](Caller& task_caller) {
    Lock task_lock(mutex_);
    lower_size(task_lock, task_caller, /*may_defer=*/false);
    *is_done = true;
    changed_.notify_all();
  };
  if (!kernel_.start_task(lower)) return;
  const Clock::time_point deadline = Clock::now() + kOwnCallTimeout;
  while (!changed_.wait_for(lock, kInterruptPollInterval, [&] { return *is_done; })) {
    if (Clock::now() > deadline || caller.is_interrupted(/*is_repeatable=*/true)) return;
  }
}

// Sets `current_` to the kernel's size. The descriptor must be open, so that this cannot block.
bool CachedSize::read_kernel_size(Lock& /*lock*/) {
  kernel_.discard_outstanding_attributes();
  const std::optional<uint64_t> size = kernel_.read_size();
  if (!size) return false;
  // The reply to a write may be yet to raise it.
  const bool is_write_pending = !is_confirmed_ && *size < current_.min && *size < lowered_size_;
  current_ = is_write_pending ? current_ : SizeRange{*size, *size};
  if (binding_reply_) current_.add_size(binding_reply_->size);
  usable_.add_size(*size);
  return true;
}

void CachedSize::lower_size(Lock& lock, Caller& caller, bool may_defer) {
  changed_.wait(lock, [this] { return !is_lowering_; });
  is_lowering_ = true;
  has_refused_fill_ = false;
  concurrent_write_end_offset_ = 0;
  bool is_done = false;
  const auto get_size = [&]() -> Result<uint64_t> {
    Lock reply_lock(mutex_);
    ASSIGN_OR_RETURN(size, read_current_size(reply_lock, caller));
    const std::optional<uint64_t> kernel_size = kernel_.read_size();
    if (is_stopped_ || !kernel_size) return Status{ECANCELED};
    if (*kernel_size <= size) {
      is_done = read_kernel_size(reply_lock);
      return Status{ECANCELED};
    }
    is_done = may_defer && waiting_fill_count > 0;
    if (is_done) return Status{ECANCELED};
    record_lowering(size);
    lowered_size_ = std::min(lowered_size_, size);
    add_size(size);
    return size;
  };
  for (int count = 0; count < kMaxLoweringAttemptCount && !is_done && !is_stopped_; ++count) {
    lock.unlock();
    const bool is_refreshed = kernel_.refresh_size(get_size);
    lock.lock();
    has_lowering_failed_ = !is_refreshed;
    if (!is_refreshed || caller.is_interrupted(/*is_repeatable=*/true)) break;
  }
  const uint64_t cut_size = std::exchange(lowered_size_, UINT64_MAX);
  is_lowering_ = false;
  changed_.notify_all();
  if (!has_cached_reads || concurrent_write_end_offset_ <= cut_size) return;
  // The kernel may have zeroed the bytes of a cached write. Stores to its pages then fail.
  lock.unlock();
  pages_.mark_outdated(get_page_range(cut_size));
  pages_.invalidate_pages(get_page_range(cut_size));
  lock.lock();
}

Status CachedSize::cover_fill(PageRange range, uint64_t size) {
  Lock lock(mutex_);
  const auto is_safe = [&] { return std::min(range.end_offset, size) <= get_cut_size(); };
  if (!is_safe()) {
    start_synchronization(lock);
    if (!changed_.wait_for(lock, has_refused_fill_ ? kRepeatedFillTimeout : kFirstFillTimeout,
                           is_safe)) {
      // Without the mount's own descriptor, only the time ends a reply.
      if (lowered_size_ == UINT64_MAX && has_refused_fill_ &&
          Clock::now() > binding_reply_->deadline)
        binding_reply_.reset();
      has_refused_fill_ = true;
      if (!is_safe()) return {EIO};
    }
  }
  if (!is_confirmed_ || range.end_offset > current_.min) raise_size(lock, size);
  if (current_.max > size) start_synchronization(lock);
  return {};
}

uint64_t CachedSize::start_synchronization(const Lock& /*lock*/) {
  if (requested_sequence_++ == synchronized_sequence_ &&
      !kernel_.start_task(std::bind_front(&CachedSize::run_synchronizations, this)))
    synchronized_sequence_ = requested_sequence_;
  return requested_sequence_;
}

uint64_t CachedSize::start_synchronization() { return start_synchronization(Lock(mutex_)); }

bool CachedSize::wait_for_synchronization(uint64_t sequence, std::chrono::milliseconds timeout) {
  Lock lock(mutex_);
  return changed_.wait_for(lock, timeout, [&] { return synchronized_sequence_ >= sequence; });
}

void CachedSize::run_synchronizations(Caller& caller) {
  Lock lock(mutex_);
  while (synchronized_sequence_ < requested_sequence_) {
    uint64_t sequence = requested_sequence_;
    const auto synchronize = [&] {
      if (const std::lock_guard guard(mutex_); true) sequence = requested_sequence_;
      synchronize_size(caller, /*has_inode_lock=*/true);
    };
    if (!is_stopped_) {
      lock.unlock();
      if (!kernel_.run_under_inode_lock(synchronize))
        synchronize_size(caller, /*has_inode_lock=*/false);
      lock.lock();
    }
    synchronized_sequence_ = sequence;
    changed_.notify_all();
  }
}

void CachedSize::synchronize_size(Caller& caller, bool has_inode_lock) {
  if (has_inode_lock) record_call_boundary();
  Lock lock(mutex_);
  if (has_inode_lock) {
    is_confirmed_ = true;
    read_kernel_size(lock);
  }
  Result<uint64_t> size = read_current_size(lock, caller);
  // First, because a short fill waits for it, and raise_over_pages for the pages of that fill.
  if (size.get_status().is_ok() && current_.max > size.get_value()) {
    lower_size(lock, caller, /*may_defer=*/true);
    size = read_current_size(lock, caller);
  }
  if (!size.get_status().is_ok() || !has_inode_lock) return;
  if (raise_over_pages(lock, caller, size.get_value()).get_status().is_ok()) usable_ = current_;
}

bool CachedSize::is_cutting_pages() const {
  const std::lock_guard lock(mutex_);
  return lowered_size_ != UINT64_MAX;
}

void CachedSize::record_call_boundary() {
  const std::lock_guard lock(mutex_);
  binding_reply_.reset();
  has_unplaced_write_ = false;
  usable_ = current_;
  changed_.notify_all();
}

void CachedSize::forget_earlier_sizes() {
  const std::lock_guard lock(mutex_);
  usable_ = current_;
}

void CachedSize::record_write_start() {
  const std::lock_guard lock(mutex_);
  has_unplaced_write_ = has_cached_reads;
}

uint64_t CachedSize::get_unplaced_offset() const {
  const std::lock_guard lock(mutex_);
  return has_unplaced_write_ ? usable_.min : UINT64_MAX;
}

// The next part of the same call starts at `end_offset`, and the next call at the size after it.
void CachedSize::record_write(uint64_t end_offset, uint64_t object_end_offset) {
  const Lock lock(mutex_);
  ++write_count_;
  concurrent_write_end_offset_ = std::max(concurrent_write_end_offset_, end_offset);
  // A cached write continues only after the end of a page.
  has_unplaced_write_ &=
      end_offset < object_end_offset && get_page_range(end_offset).offset == end_offset;
  if (has_unplaced_write_) start_synchronization(lock);
  last_write_end_offset_ = std::max(last_write_end_offset_, object_end_offset);
  // Even an asynchronous write holds the inode lock if it extends the file.
  if (end_offset > current_.min && binding_reply_) {
    binding_reply_.reset();
    changed_.notify_all();
  }
  is_confirmed_ &= end_offset <= current_.min;
  current_.raise_to(end_offset);
  usable_.raise_to(end_offset);
}

// The kernel does not count the earlier parts of an asynchronous write that fails.
void CachedSize::record_failed_write() {
  const std::lock_guard lock(mutex_);
  has_unplaced_write_ = false;
  if (!is_confirmed_) add_size(0);
}

void CachedSize::record_truncation(uint64_t size) {
  const std::lock_guard lock(mutex_);
  ++truncation_count_;
  has_unplaced_write_ = false;
  last_write_end_offset_ = last_seen_size_ = 0;
  current_ = usable_ = {size, size};
  is_confirmed_ = true;
  bind_size(size, /*may_cut_pages=*/true);
  changed_.notify_all();
}

// The kernel ignores the size that a short fill implies if anything else has changed the inode
// meanwhile (fuse_read_update_size), and would then return the zeroed rest of the pages.
void CachedSize::prepare_short_fill(uint64_t end_offset) {
  Lock lock(mutex_);
  if (end_offset < current_.max && (has_cached_reads || !pages_.is_mappable())) {
    // Only the inode lock shows that the kernel has applied the reply to a write.
    const uint64_t sequence = start_synchronization(lock);
    const Clock::time_point deadline = Clock::now() + kOwnCallTimeout;
    // After it has lowered its size, the kernel waits for the pages of this fill.
    const auto is_lowered = [&] {
      return lowered_size_ <= end_offset && kernel_.read_size().value_or(UINT64_MAX) <= end_offset;
    };
    while (synchronized_sequence_ < sequence && !is_lowered() && Clock::now() < deadline)
      changed_.wait_for(lock, kLoweringPollInterval);
  }
  if (end_offset < current_.max) add_size(end_offset);
}

}  // namespace canopy::fuse
