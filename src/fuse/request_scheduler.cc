#include "fuse/request_scheduler.h"

#include <linux/fuse.h>
#include <poll.h>

#include <algorithm>
#include <utility>

#include "fuse/core_confinement.h"

namespace canopy::fuse {

struct RequestScheduler::Worker {
  RequestScheduler* scheduler = nullptr;
  pid_t requester = 0;  // That waits for the reply to the current request, or 0.
  uint32_t opcode = 0;  // Of the current request.
  bool is_follower = false;
  size_t queued_count = 0;  // Of its last requests, which were of several callers and had waited.
  std::string deferred_request;  // The last one from the backlog.

  // Guarded by `mutex_`.
  bool is_active = false;
  bool owes_reply = false;
  bool has_progress = false;  // Since the watchdog's last check.
};

namespace {

constexpr std::chrono::milliseconds kWatchdogInterval{4};
constexpr std::chrono::milliseconds kFollowerWatchdogInterval{1};
// Covers the time between most system calls of a program that is bound by the file system.
constexpr Nanoseconds kBusyPollTimeoutNs = 300 * kMicrosecond;
constexpr size_t kMaxPollerCount = 4;
// After this many consecutive requests that had queued, another worker becomes active.
constexpr size_t kMaxQueuedCount = 32;
constexpr size_t kMaxQueuedCountWithIdleCores = 2;
constexpr Nanoseconds kSharingLifetimeNs = 100 * kMillisecond;
// Of one caller, without a wait. Fewer save less than starting and stopping the follower costs.
constexpr size_t kMinFollowedRunLength = 32;
constexpr Nanoseconds kMinBackoffNs = 2 * kMillisecond;
constexpr Nanoseconds kMaxBackoffNs = 32 * kMillisecond;

// The steps of a path. They are small, and need no order.
constexpr auto kDeferrableOpcodes =
    std::to_array<uint32_t>({FUSE_GETATTR, FUSE_LOOKUP, FUSE_GETXATTR});
// Their handlers wait only after prepare_wait or prepare_storage_call, or rarely.
constexpr auto kShortOpcodes =
    std::to_array<uint32_t>({FUSE_GETATTR, FUSE_LOOKUP, FUSE_GETXATTR, FUSE_READLINK, FUSE_OPENDIR,
                             FUSE_READDIR, FUSE_RELEASEDIR, FUSE_FORGET, FUSE_BATCH_FORGET});
// Their handlers may use a data directory, but rarely wait for the cluster without prepare_wait.
constexpr auto kStorageOpcodes =
    std::to_array<uint32_t>({FUSE_OPEN, FUSE_READ, FUSE_WRITE, FUSE_FLUSH, FUSE_RELEASE});
// No thread waits for these.
constexpr auto kAsynchronousOpcodes =
    std::to_array<uint32_t>({FUSE_RELEASE, FUSE_RELEASEDIR, FUSE_FORGET, FUSE_BATCH_FORGET});

thread_local RequestScheduler::Worker current_worker;

bool has_opcode(const fuse_in_header& request, const auto& opcodes) {
  return std::ranges::count(opcodes, request.opcode) > 0;
}

}  // namespace

RequestScheduler::Poller::Poller(const Clock& clock) : poller(clock, kBusyPollTimeoutNs) {}

RequestScheduler::RequestScheduler(int device, InputWaiter& waiter, Options options)
    : device_(device), waiter_(waiter), options_(std::move(options)) {
  if (options_.allows_polling && CallerFollower::is_permitted()) follower_.emplace(device);
  while (pollers_.size() < std::clamp<size_t>(options_.max_active_count / 2, 1, kMaxPollerCount))
    pollers_.emplace_back(clock_);
  watchdog_ = std::thread([this] { run_watchdog(); });
}

RequestScheduler::~RequestScheduler() {
  std::unique_lock lock(mutex_);
  is_closing_ = true;
  lock.unlock();
  watchdog_condition_.notify_one();
  watchdog_.join();
}

const fuse_in_header* RequestScheduler::receive_request(RequestReader read_request) {
  Worker& worker = current_worker;
  worker.scheduler = this;
  std::unique_lock lock(mutex_);
  if (!worker.is_active) {
    if (worker.is_follower) {
      lock.unlock();
      stop_following();
      lock.lock();
    }
    is_worker_requested_ = false;
    if (active_workers_.size() == options_.max_active_count) return nullptr;
    activate_worker(worker);
  }
  worker.has_progress = true;
  const fuse_in_header* request = is_backlog_next_ ? take_from_backlog() : nullptr;
  lock.unlock();
  if (request == nullptr) request = uses_backlog_ ? select_request(read_request) : read_request();
  const bool was_queued = request != nullptr;
  if (request == nullptr) request = poll_for_request(read_request);
  request == nullptr ? prepare_wait() : begin_request(*request, was_queued);
  return request;
}

// Empties the device into the backlog, so that the request of another user can overtake.
const fuse_in_header* RequestScheduler::select_request(RequestReader read_request) {
  while (true) {
    const fuse_in_header* request = read_request();
    const std::lock_guard lock(mutex_);
    if (request == nullptr) return take_from_backlog();
    if (!has_opcode(*request, kDeferrableOpcodes)) {
      is_backlog_next_ = backlog_.get_size() > 0;
      return request;
    }
    backlog_.add_request(request->uid, {reinterpret_cast<const char*>(request), request->len});
    uses_backlog_ = true;
  }
}

const fuse_in_header* RequestScheduler::poll_for_request(RequestReader read_request) {
  const fuse_in_header* request = nullptr;
  const auto try_receive = [&] { return (request = read_request()) != nullptr; };
  if (current_worker.is_follower) {
    follower_->wait_for_request(try_receive);
  } else if (may_spend_cpu_time()) {
    for (Poller& poller : pollers_) {
      const std::unique_lock lock(poller.mutex, std::try_to_lock);
      if (!lock.owns_lock()) continue;
      poller.poller.poll_until(try_receive);
      break;
    }
  }
  return request;
}

void RequestScheduler::begin_request(const fuse_in_header& request, bool was_queued) {
  Worker& worker = current_worker;
  worker.opcode = request.opcode;
  const pid_t requester =
      has_opcode(request, kAsynchronousOpcodes) ? 0 : static_cast<pid_t>(request.pid);
  const bool was_idle = !was_queued || requester == worker.requester;
  worker.queued_count = was_idle ? 0 : worker.queued_count + (requester != 0);
  worker.requester = requester;
  if (worker.is_follower) has_follower_progress_ = true;
  const bool is_congested = worker.queued_count >= kMaxQueuedCountWithIdleCores &&
                            !is_process_confined() &&
                            (worker.queued_count >= kMaxQueuedCount || may_spend_cpu_time());
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  std::unique_lock lock(mutex_);
  worker.owes_reply = requester != 0;
  const bool is_other_caller =
      requester != 0 && std::exchange(last_caller_, requester) != requester;
  run_length_ = is_other_caller ? 1 : run_length_ + 1;
  if (is_other_caller && std::exchange(last_uid_, request.uid) != request.uid)
    sharing_end_ns_ = now_ns + kSharingLifetimeNs;
  uses_backlog_ = backlog_.get_size() > 0 || now_ns < sharing_end_ns_;
  if (is_congested && run_length_ == 1 && active_workers_.size() < options_.max_active_count) {
    worker.queued_count = 0;
    request_worker();
  }
  lock.unlock();
  if (is_other_caller) stop_following();
  if (has_opcode(request, kStorageOpcodes)) {
    prepare_storage_call();
  } else if (!has_opcode(request, kShortOpcodes)) {
    prepare_wait();
  }
}

bool RequestScheduler::may_spend_cpu_time() const {
  return options_.allows_polling && !is_process_confined() && options_.has_idle_cores();
}

void RequestScheduler::begin_reply() {
  Worker& worker = current_worker;
  std::unique_lock lock(mutex_);
  worker.owes_reply = false;
  if (worker.is_follower) return;
  const bool should_follow = worker.requester != 0 && should_follow_caller();
  // The reply to a read copies its bytes, which other workers need not wait for.
  if (active_workers_.empty() && (should_follow || worker.opcode != FUSE_READ))
    activate_worker(worker);
  if (!should_follow || !worker.is_active) return;
  has_follower_ = has_follower_progress_ = true;
  lock.unlock();
  worker.is_follower = may_spend_cpu_time() && follower_->try_start(worker.requester);
  if (worker.is_follower) return;
  lock.lock();
  has_follower_ = false;
  backoff_end_ns_ = clock_.get_monotonic_ns() + kMinBackoffNs;
}

bool RequestScheduler::should_follow_caller() const {
  return follower_ && !has_follower_ && run_length_ >= kMinFollowedRunLength &&
         clock_.get_monotonic_ns() >= backoff_end_ns_;
}

void RequestScheduler::stop_following() {
  if (!std::exchange(current_worker.is_follower, false)) return;
  follower_->stop();
  const std::lock_guard lock(mutex_);
  has_follower_ = false;
  if (current_worker.is_active) backoff_ns_ = backoff_ns_ * 3 / 4;
}

const fuse_in_header* RequestScheduler::take_from_backlog() {
  is_backlog_next_ = false;
  if (backlog_.get_size() == 0) return nullptr;
  std::string& bytes = current_worker.deferred_request = backlog_.take_request();
  return reinterpret_cast<const fuse_in_header*>(bytes.data());
}

void RequestScheduler::activate_worker(Worker& worker) {
  if (active_workers_.empty()) waiter_.suspend_wakeups();
  active_workers_.push_back(&worker);
  handover_count_ += std::exchange(last_activated_worker_, &worker) != &worker;
  worker.is_active = worker.has_progress = true;
  if (!std::exchange(needs_watchdog_, true)) watchdog_condition_.notify_one();
}

void RequestScheduler::deactivate_worker(Worker& worker) {
  if (!std::exchange(worker.is_active, false)) return;
  std::erase(active_workers_, &worker);
  if (!active_workers_.empty()) return;
  waiter_.resume_wakeups();
  if (backlog_.get_size() > 0) request_worker();
}

void RequestScheduler::request_worker() {
  if (std::exchange(is_worker_requested_, true)) return;
  waiter_.wake_thread();
}

bool RequestScheduler::deactivate_stalled_workers() {
  bool has_stalled = false;
  for (Worker* worker : std::vector(active_workers_)) {
    if (std::exchange(worker->has_progress, false)) continue;
    pollfd input{device_, POLLIN};
    // A request that waits for a starved follower costs more than following saves.
    if (has_follower_ && (worker->owes_reply || poll(&input, 1, 0) > 0)) {
      backoff_ns_ = std::clamp(2 * backoff_ns_, kMinBackoffNs, kMaxBackoffNs);
      backoff_end_ns_ = clock_.get_monotonic_ns() + backoff_ns_;
    }
    deactivate_worker(*worker);
    has_stalled = true;
  }
  return has_stalled;
}

void RequestScheduler::run_watchdog() {
  ConfinementPolicy confinement;
  std::unique_lock lock(mutex_);
  while (true) {
    watchdog_condition_.wait(
        lock, [&] { return needs_watchdog_ || is_process_confined() || is_closing_; });
    if (is_closing_) return;
    needs_watchdog_ = !active_workers_.empty() || has_follower_;
    const bool may_follow = run_length_ >= kMinFollowedRunLength;
    lock.unlock();
    // A starved follower may hold the mutex.
    do {
      std::this_thread::sleep_for(may_follow ? kFollowerWatchdogInterval : kWatchdogInterval);
      if (follower_ && !has_follower_progress_.exchange(false)) follower_->cancel_follower();
    } while (!lock.try_lock());
    LoadSample sample{.handover_count = std::exchange(handover_count_, 0),
                      .has_stalled = deactivate_stalled_workers()};
    if (!options_.core_seed) continue;
    lock.unlock();
    sample.end_ns = clock_.get_monotonic_ns();
    sample.cpu_ns = read_system_clock(CLOCK_PROCESS_CPUTIME_ID);
    sample.is_host_busy = !options_.has_idle_cores();
    const bool should_confine = confinement.add_sample(sample);
    if (is_process_confined() != should_confine)
      set_thread_affinities(should_confine, *options_.core_seed);
    lock.lock();
  }
}

void prepare_reply() {
  if (current_worker.scheduler != nullptr) current_worker.scheduler->begin_reply();
}

void prepare_wait() {
  RequestScheduler* scheduler = current_worker.scheduler;
  if (scheduler == nullptr) return;
  scheduler->stop_following();
  const std::lock_guard lock(scheduler->mutex_);
  scheduler->deactivate_worker(current_worker);
  scheduler->run_length_ = 0;
}

void prepare_storage_call() {
  if (current_worker.scheduler == nullptr || current_worker.is_follower) return;
  const std::lock_guard lock(current_worker.scheduler->mutex_);
  current_worker.scheduler->deactivate_worker(current_worker);
}

}  // namespace canopy::fuse
