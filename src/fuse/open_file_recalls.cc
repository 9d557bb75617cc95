// The members of OpenFile that answer other mounts, and end its grants.
#include <absl/cleanup/cleanup.h>

#include <future>
#include <thread>

#include "fuse/open_file.h"
#include "fuse/request_scheduler.h"

namespace canopy::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// The holder of the inode lock can be in a page fault on another file, whose grant waits for a
// recall on another mount, which waits for this one in the same way.
constexpr std::chrono::seconds kDeadlockTimeout{1};
// Applies instead to a possible append, whose rest would fail, while this mount waits for no grant.
// A cycle can still lead through another mount of this host. Each part of a write restarts both.
constexpr std::chrono::seconds kAppendTimeout{10};
// An invalidation writes back one page at a time.
constexpr uint64_t kMaxUnbatchedSize = 128 << 10;
// The next part of a system call follows at once, unless its thread is preempted.
constexpr std::chrono::milliseconds kNextPartTimeout{100};
// The announcing mount waits no longer.
constexpr std::chrono::milliseconds kSizeChangeTimeout{100};
constexpr std::chrono::milliseconds kSizeChangePollInterval{1};
constexpr std::chrono::seconds kReleaseTimeout{2};
constexpr std::chrono::microseconds kReleasePollInterval{200};

}  // namespace

std::optional<OpenFile::OpenCall> OpenFile::get_open_call() const {
  const std::lock_guard lock(mutex_);
  return open_call_;
}

void OpenFile::run_between_calls(Caller& caller, const std::shared_ptr<FileCache>& cache,
                                 absl::FunctionRef<void(bool)> action) {
  const auto locking = std::make_shared<std::promise<bool>>();
  std::future<bool> is_locked = locking->get_future();
  std::promise<void> action_end;
  const auto hold_lock = [locking, cache = cache.get(), file = shared_from_this(),
                          has_ended = action_end.get_future().share()](Caller& /*caller*/) {
    bool has_run = false;
    cache->kernel->run_under_inode_lock([&] {
      cache->size.record_call_boundary();
      file->set_open_call(std::nullopt);
      has_run = true;
      locking->set_value(true);
      has_ended.wait();
    });
    if (!has_run) locking->set_value(false);
  };
  const absl::Cleanup release_lock = [&] { action_end.set_value(); };
  if (!cache->kernel->start_task(hold_lock)) return action(false);
  Clock::time_point progress_time = Clock::now();
  uint64_t write_count = finished_write_count_;
  for (Clock::time_point idle_time = progress_time;
       is_locked.wait_for(kInterruptPollInterval) != std::future_status::ready;) {
    const Clock::time_point time = Clock::now();
    const std::optional<OpenCall> call = get_open_call();
    if (started_write_count_ != std::exchange(write_count, finished_write_count_))
      progress_time = idle_time = time;
    if (call && call->placement != Placement::kOffset && !GrantHolder::is_any_acquiring())
      idle_time = time;
    if (time - idle_time > kDeadlockTimeout || time - progress_time > kAppendTimeout ||
        caller.is_interrupted(/*is_repeatable=*/false))
      return action(false);
  }
  if (is_locked.get()) return action(true);
  std::this_thread::sleep_for(kNextPartTimeout);
  action(false);
}

// A direct read into a mapping pins its pages, and is lost if they are dropped. So a write by
// another mount gets only its range, as long as other pages can be dirty.
void OpenFile::handle_recall(Caller& caller, uint64_t grant_id, std::optional<ByteInterval> range,
                             bool is_lost) {
  if (!grants_.wait_for_grant(grant_id)) return;
  if (is_lost) return abandon_grant(caller, grant_id);
  while (grants_.get_grant_id() == grant_id) {
    const std::shared_ptr<FileCache> cache = get_cache();
    CachedPages& pages = cache->pages;
    const bool is_exclusive = grants_.get_exclusive_grant_id() == grant_id;
    const std::optional<ByteInterval> yielded =
        range && is_exclusive && pages.may_have_dirty_pages() ? grants_.plan_yield(*range)
                                                              : std::nullopt;
    const PageRange dropped = yielded ? get_page_range(yielded->begin, yielded->end) : kAllPages;
    const auto may_suspend = [&] {
      const std::shared_ptr<FileCache> current = find_cache();
      return !is_exclusive ||
             ((!current || !current->pages.is_mappable() || !current->pages.has_pages(dropped)) &&
              (!yielded || grants_.plan_yield(*range) == yielded));
    };
    bool is_suspended = false;
    const auto drop_and_suspend = [&](bool drops_pages, bool ends_calls) {
      const auto suspend = [&] {
        is_suspended = grants_.try_suspend(grant_id, [&] {
          return may_suspend() && (ends_calls || !is_exclusive || !get_open_call());
        });
      };
      grants_.block_drops();
      drops_pages&& pages.is_mappable() ? pages.drop_pages(dropped, suspend) : suspend();
      grants_.unblock_drops();
    };
    // A cached write has changed its pages before its request, and a close can suspend write-backs.
    const bool is_large = pages.count_bytes(dropped) > kMaxUnbatchedSize;
    const bool needs_inode_lock =
        is_large || cache->size.has_cached_reads || cache->kernel->writes_back_copies();
    drop_and_suspend(is_exclusive && !needs_inode_lock && !get_open_call(), /*ends_calls=*/false);
    if (!is_suspended && grants_.get_grant_id() == grant_id) {
      run_between_calls(caller, cache, [&](bool has_inode_lock) {
        if (has_inode_lock && is_large && pages.is_mappable()) cache->kernel->write_back_pages();
        drop_and_suspend(/*drops_pages=*/true, /*ends_calls=*/true);
      });
    }
    if (is_suspended && yielded) return grants_.yield_range(caller, grant_id, *yielded);
    if (is_suspended) return grants_.end_grant(caller, grant_id);
  }
}

void OpenFile::abandon_grant(Caller& caller, uint64_t grant_id) {
  if (!grants_.try_suspend_lost(grant_id)) return;
  grants_.set_size(std::nullopt);
  discard_mapped_pages();
  grants_.end_grant(caller, grant_id);
}

void OpenFile::remove_lost_pages(Caller& caller, FileCache& cache) {
  if (!cache.pages.may_have_dirty_pages()) return;
  const uint64_t grant_id = grants_.get_exclusive_grant_id();
  if (grant_id != 0 && !writer.is_grant_current(grant_id)) abandon_grant(caller, grant_id);
  cache.pages.invalidate_outdated_pages();
}

// The calling handler may hold a page lock, or suspend the write-backs.
void OpenFile::discard_mapped_pages() {
  const std::shared_ptr<FileCache> cache = get_cache();
  if (!cache->pages.may_have_dirty_pages()) return;
  cache->pages.mark_outdated(kAllPages);
  cache->kernel->start_task(
      [&pages = cache->pages](Caller& /*caller*/) { pages.invalidate_pages(kAllPages); });
}

Status OpenFile::end_unused_grant(Caller& caller, pid_t thread) {
  const auto is_unused = [&] {
    if (const std::shared_ptr<FileCache> cache = find_cache();
        cache && cache->pages.may_have_dirty_pages())
      return false;
    const bool has_other_writer = get_attributes().writer_count > 1;
    const std::lock_guard lock(mutex_);
    // A smaller write at the end can be part of an RWF_APPEND only if that has over 256 buffers.
    // Keeping its grant would add a commit to each file that another thread closes.
    if (open_call_ && thread != 0 && open_call_->thread != thread &&
        (open_call_->placement != Placement::kUnknown || open_call_->is_full || has_other_writer))
      return false;
    open_call_.reset();
    return true;
  };
  return grants_.end_unused_grant(caller, is_unused);
}

void OpenFile::maintain_grant(Caller& caller) {
  const std::shared_ptr<FileCache> cache = get_cache();
  std::unique_lock lock(mutex_);
  const bool is_append_idle = open_call_ &&
                              (open_call_->placement == Placement::kEnd || open_call_->is_full) &&
                              std::exchange(open_call_->is_idle, true);
  lock.unlock();
  // After a takeover, the next append of that thread could not be told from a further part.
  if (is_append_idle) run_between_calls(caller, cache, [](bool /*has_inode_lock*/) {});
  if (!cache->pages.may_have_dirty_pages()) return writer.release_idle_capability(caller);
  // The stores to a mapping are invisible, so it is never idle.
  const uint64_t grant_id = grants_.get_exclusive_grant_id();
  if (grant_id != 0 && writer.check_grant(caller, grant_id).error == kGrantLost)
    abandon_grant(caller, grant_id);
}

void OpenFile::finish_releases(Caller& caller) {
  if (const std::shared_ptr<FileCache> cache = find_cache())
    cache->kernel->wait_for_queued_requests();
  for (const Clock::time_point deadline = Clock::now() + kReleaseTimeout; pending_unlock_count > 0;
       std::this_thread::sleep_for(kReleasePollInterval)) {
    if (Clock::now() > deadline || caller.is_interrupted(/*is_repeatable=*/false)) break;
  }
}

bool OpenFile::wait_for_releases(Caller& caller, const Registration& holder) {
  const SessionId session = calls.services.session.get_status().session;
  prepare_wait();
  if (holder.session == session) {
    finish_releases(caller);
    return true;
  }
  return calls.services.notices.recall_lock(caller, holder, get_inode_number(),
                                            writer.get_open_id(),
                                            std::chrono::nanoseconds(kReleaseTimeout).count());
}

void OpenFile::handle_size_change(Caller& caller) {
  has_remote_size_change_ = true;
  const std::shared_ptr<FileCache> cache = find_cache();
  if (cache == nullptr) return;
  CachedSize& cached_size = cache->size;
  const Clock::time_point deadline = Clock::now() + kSizeChangeTimeout;
  Result<uint64_t> size = object.read_size(caller);
  if (size.get_status().is_ok())
    size = cached_size.update_size(caller, size.get_value(), /*may_lower=*/false);
  if (!size.get_status().is_ok()) return;
  const SizeRange sizes = cached_size.get_usable_sizes();
  if (sizes.max <= size.get_value() && (sizes.min == sizes.max || !cached_size.needs_exact_sizes))
    return;
  // A request that waits for a grant holds the inode lock, or a page lock, until the announcing
  // call has ended. But a fill that holds up a cut would fail if that mount extended the file
  // first.
  const uint64_t sequence = cached_size.start_synchronization();
  while ((!grants_.is_acquiring() || cached_size.is_cutting_pages()) && Clock::now() < deadline &&
         !cached_size.wait_for_synchronization(sequence, kSizeChangePollInterval)) {
  }
}

}  // namespace canopy::fuse
