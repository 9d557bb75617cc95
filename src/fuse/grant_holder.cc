#include "fuse/grant_holder.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/page_ranges.h"

namespace canopy::fuse {
namespace {

std::atomic<size_t> acquisition_count = 0;

}  // namespace

GrantHolder::Use::~Use() {
  if (holder_ == nullptr) return;
  const std::lock_guard lock(holder_->mutex_);
  --holder_->use_count_;
  holder_->dropping_use_count_ -= drops_pages_;
  holder_->changed_.notify_all();
}

bool GrantHolder::is_sufficient(const CapabilityRequest& request) const {
  if (!grant_ || grant_->capability < request.capability) return false;
  const ByteInterval& range = request.range;
  if (grant_->capability == Capability::kShared)
    return grant_->range.begin <= range.begin && range.end <= grant_->range.end;
  return request.capability == Capability::kShared || !yielded_range_ ||
         range.end <= yielded_range_->begin || yielded_range_->end <= range.begin;
}

Result<GrantHolder::Use> GrantHolder::use_grant(Caller& caller, const CapabilityRequest& request,
                                                bool drops_pages) {
  std::unique_lock lock(mutex_);
  ++waiter_count_;
  const absl::Cleanup end_wait = [&] {
    if (--waiter_count_ == 0) changed_.notify_all();
  };
  while (true) {
    const bool is_blocked =
        is_suspended_ || block_count_ > 0 || (drops_pages && drop_block_count_ > 0);
    if (!is_blocked && is_sufficient(request)) break;
    if (!is_blocked && !is_acquiring_) {
      RETURN_IF_ERROR(acquire_grant(lock, caller, request));
    } else if (changed_.wait_for(lock, kInterruptPollInterval) == std::cv_status::timeout) {
      lock.unlock();
      const bool is_interrupted = caller.is_interrupted(/*is_repeatable=*/false);
      lock.lock();
      if (is_interrupted) return Status{EINTR};
    }
  }
  ++use_count_;
  dropping_use_count_ += drops_pages;
  return Use(*this, *grant_, drops_pages);
}

Status GrantHolder::acquire_grant(std::unique_lock<std::mutex>& lock, Caller& caller,
                                  const CapabilityRequest& request) {
  is_acquiring_ = true;
  ++acquisition_count;
  const std::optional<Grant> previous = grant_;
  lock.unlock();
  Result<Grant> result = writer_.acquire_capability(caller, request);
  if (previous && previous->capability == Capability::kExclusive &&
      !writer_.is_grant_current(previous->id) && result.get_status().is_ok())
    on_loss_();
  const bool is_file_new = writer_.is_file_new();
  lock.lock();
  --acquisition_count;
  is_acquiring_ = false;
  changed_.notify_all();
  RETURN_IF_ERROR(result.get_status());
  grant_ = result.get_value();
  if (grant_->follows_other_writer || grant_->capability != Capability::kExclusive) {
    size_.reset();
    ++size_change_count_;
  } else if (last_grant_id_ == 0 && is_file_new) {
    size_ = 0;
  }
  last_grant_id_ = grant_->id;
  if (request.capability == Capability::kExclusive || grant_->capability == Capability::kShared)
    yielded_range_.reset();
  return {};
}

uint64_t GrantHolder::get_exclusive_grant_id() const {
  const std::lock_guard lock(mutex_);
  return grant_ && grant_->capability == Capability::kExclusive ? grant_->id : 0;
}

uint64_t GrantHolder::get_grant_id() const {
  const std::lock_guard lock(mutex_);
  return grant_ ? grant_->id : 0;
}

bool GrantHolder::is_acquiring() const {
  const std::lock_guard lock(mutex_);
  return is_acquiring_;
}

bool GrantHolder::is_any_acquiring() { return acquisition_count > 0; }

Result<uint64_t> GrantHolder::read_size(Caller& caller) {
  std::unique_lock lock(mutex_);
  while (!size_) {
    const uint64_t change_count = size_change_count_;
    lock.unlock();
    ASSIGN_OR_RETURN(size, object_.read_size(caller));
    lock.lock();
    if (size_change_count_ == change_count) size_ = size;
  }
  return *size_;
}

std::optional<uint64_t> GrantHolder::get_size() const {
  const std::lock_guard lock(mutex_);
  return grant_ && grant_->capability == Capability::kExclusive ? size_ : std::nullopt;
}

void GrantHolder::set_size(std::optional<uint64_t> size) {
  const std::lock_guard lock(mutex_);
  size_ = size;
  ++size_change_count_;
}

void GrantHolder::raise_size(uint64_t size) {
  const std::lock_guard lock(mutex_);
  if (size_) size_ = std::max(*size_, size);
  ++size_change_count_;
}

bool GrantHolder::wait_for_grant(uint64_t grant_id) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return !is_acquiring_ || last_grant_id_ >= grant_id; });
  changed_.wait_for(lock, kInterruptPollInterval,
                    [&] { return waiter_count_ == 0 || is_acquiring_ || !is_current(grant_id); });
  return is_current(grant_id);
}

std::optional<ByteInterval> GrantHolder::plan_yield(ByteInterval range) const {
  const std::lock_guard lock(mutex_);
  if (!size_ || range.end > *size_ || is_acquiring_) return std::nullopt;
  const ByteInterval previous = yielded_range_.value_or(range);
  const PageRange pages =
      get_page_range(std::min(range.begin, previous.begin), std::max(range.end, previous.end));
  return ByteInterval{pages.offset, std::min(pages.end_offset, *size_)};
}

void GrantHolder::block_drops() {
  std::unique_lock lock(mutex_);
  ++drop_block_count_;
  changed_.wait(lock, [this] { return dropping_use_count_ == 0; });
}

void GrantHolder::unblock_drops() {
  const std::lock_guard lock(mutex_);
  --drop_block_count_;
  changed_.notify_all();
}

bool GrantHolder::suspend_if(std::unique_lock<std::mutex>& lock,
                             absl::FunctionRef<bool()> may_suspend) {
  is_suspended_ = true;
  lock.unlock();
  const bool is_suspended = may_suspend();
  lock.lock();
  is_suspended_ = is_suspended;
  changed_.notify_all();
  return is_suspended;
}

bool GrantHolder::try_suspend(uint64_t grant_id, absl::FunctionRef<bool()> may_suspend) {
  std::unique_lock lock(mutex_);
  ++block_count_;
  changed_.wait(lock, [&] { return (use_count_ == 0 && !is_suspended_) || !is_current(grant_id); });
  --block_count_;
  changed_.notify_all();
  return is_current(grant_id) && suspend_if(lock, may_suspend);
}

bool GrantHolder::try_suspend_lost(uint64_t grant_id) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return !is_suspended_ || !is_current(grant_id); });
  return is_current(grant_id) && !std::exchange(is_suspended_, true);
}

Status GrantHolder::end_unused_grant(Caller& caller, absl::FunctionRef<bool()> may_end) {
  std::unique_lock lock(mutex_);
  RETURN_IF_ERROR(metadata_.wait_until(caller, changed_, lock, [this] { return !is_suspended_; }));
  if (!grant_ || use_count_ > 0) return {};
  const uint64_t grant_id = grant_->id;
  if (!suspend_if(lock, may_end)) return {};
  lock.unlock();
  end_grant(caller, grant_id);
  return {};
}

// After a failure, the FileWriter repeats the release.
void GrantHolder::end_grant(Caller& caller, uint64_t grant_id) {
  std::unique_lock lock(mutex_);
  if (is_current(grant_id)) grant_.reset();
  lock.unlock();
  std::ignore = writer_.end_grant(caller, grant_id);
  lock.lock();
  is_suspended_ = false;
  changed_.notify_all();
}

// After a failure, the range may have been yielded.
void GrantHolder::yield_range(Caller& caller, uint64_t grant_id, ByteInterval range) {
  std::ignore = writer_.yield_range(caller, grant_id, range);
  const std::lock_guard lock(mutex_);
  yielded_range_ = range;
  is_suspended_ = false;
  changed_.notify_all();
}

}  // namespace canopy::fuse
