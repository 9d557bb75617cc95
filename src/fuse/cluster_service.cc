#include "fuse/cluster_service.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "client/location_cache.h"
#include "fuse/core_confinement.h"
#include "fuse/request_scheduler.h"

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kRequestTimeout = kNoDeadline / 4;
// Longer than most commits on a local network.
constexpr Nanoseconds kBusyPollTimeoutNs = 1500 * kMicrosecond;
constexpr Nanoseconds kRejectionLogIntervalNs = 60 * kSecond;
// As in LocationCache::record_request.
constexpr Nanoseconds kCallerLifetimeNs = 10 * kMillisecond;

thread_local pid_t next_caller = 0;

}  // namespace

ClusterService::ClusterService(const ClientConfiguration& configuration,
                               const TlsContext& tls_context, Nanoseconds connect_timeout_ns,
                               bool allows_polling)
    : runtime_(configuration, tls_context, kRequestTimeout),
      poller_(runtime_.get_clock(), allows_polling ? kBusyPollTimeoutNs : 0),
      key_id_(tls_context.get_identity().key_id),
      receiver_event_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  runtime_.get_core().set_lock_handler(std::bind_front(&LockWaitTable::notify_wait, &lock_waits));
  runtime_.get_core().set_notice_handler(std::bind_front(&ClusterService::handle_notice, this));
  runtime_.wait_for_cluster_map(connect_timeout_ns);
  background_thread_ = std::thread([this] { run_background_turns(); });
}

ClusterService::~ClusterService() {
  std::unique_lock lock(loop_mutex_);
  is_closing_ = true;
  background_waiter_.set_deadline(0);
  lock.unlock();
  background_thread_.join();
}

PendingResponse ClusterService::start_request(Request request) {
  prepare_wait();
  const auto promise = std::make_shared<std::promise<Response>>();
  PendingResponse pending = promise->get_future();
  auto submit_request = [this, promise, request = std::move(request),
                         caller = std::exchange(next_caller, 0)]() mutable {
    if (caller != 0) apply_caller(caller);
    runtime_.get_core().submit_request(cache_, std::move(request), [promise](Response response) {
      promise->set_value(std::move(response));
    });
  };
  if (const std::unique_lock lock(loop_mutex_, std::try_to_lock); lock.owns_lock()) {
    submit_request();
    run_turn();
    schedule_background_turn();
  } else {
    runtime_.get_loop().post(std::move(submit_request));
  }
  return pending;
}

void ClusterService::record_caller(pid_t caller) { next_caller = caller; }

void ClusterService::apply_caller(pid_t caller) {
  if (const Nanoseconds now_ns = runtime_.get_clock().get_monotonic_ns();
      now_ns >= caller_expiry_ns_) {
    recent_callers_.clear();
    caller_expiry_ns_ = now_ns + kCallerLifetimeNs;
  }
  if (recent_callers_.insert(caller).second) cache_->record_new_caller();
}

void ClusterService::wait_on_condition(std::condition_variable& condition,
                                       std::unique_lock<std::mutex>& lock, Nanoseconds timeout_ns) {
  prepare_wait();
  MetadataService::wait_on_condition(condition, lock, timeout_ns);
}

bool ClusterService::wait_for_mutex(std::unique_lock<std::timed_mutex>& lock) {
  if (lock.try_lock()) return true;
  prepare_wait();
  return MetadataService::wait_for_mutex(lock);
}

bool ClusterService::wait_until_ready(const PendingResponse& pending) {
  prepare_wait();
  const std::unique_lock receiver_lock(receiver_mutex_, std::try_to_lock);
  if (!receiver_lock.owns_lock()) return MetadataService::wait_until_ready(pending);
  std::unique_lock lock(loop_mutex_);
  background_waiter_.suspend_wakeups();
  const bool has_response = run_turns_until_ready(pending, lock);
  schedule_background_turn();
  background_waiter_.resume_wakeups();
  return has_response;
}

bool ClusterService::run_turns_until_ready(const PendingResponse& pending,
                                           std::unique_lock<std::mutex>& lock) {
  const auto receive_response = [&] {
    run_turn();
    return is_ready(pending);
  };
  const Clock& clock = runtime_.get_clock();
  if (!is_process_confined() &&
      runtime_.get_loop().get_idle_cores().has_idle_cores(clock.get_monotonic_ns()) &&
      poller_.poll_until(receive_response))
    return true;
  if (is_ready(pending)) return true;
  const Nanoseconds deadline_ns =
      clock.get_monotonic_ns() + std::chrono::nanoseconds(kInterruptPollInterval).count();
  do {
    const Nanoseconds now_ns = clock.get_monotonic_ns();
    if (now_ns >= deadline_ns) return false;
    const timespec timeout{.tv_nsec = std::clamp(next_turn_ns_, now_ns, deadline_ns) - now_ns};
    std::array<pollfd, 2> inputs{
        {{runtime_.get_loop().get_descriptor(), POLLIN}, {receiver_event_.get(), POLLIN}}};
    sleeping_response_ = &pending;
    lock.unlock();
    ppoll(inputs.data(), inputs.size(), &timeout, nullptr);
    lock.lock();
    eventfd_t event_count = 0;
    if (std::exchange(sleeping_response_, nullptr) == nullptr)
      eventfd_read(receiver_event_.get(), &event_count);
  } while (!receive_response());
  return true;
}

void ClusterService::run_background_turns() {
  std::unique_lock lock(loop_mutex_);
  while (!is_closing_) {
    run_turn();
    background_waiter_.set_deadline(next_background_turn_ns_ = next_turn_ns_);
    background_waiter_.rearm_wakeups();
    lock.unlock();
    background_waiter_.wait_for_input();
    lock.lock();
  }
}

void ClusterService::run_turn() {
  try {
    next_turn_ns_ = runtime_.poll_once();
  } catch (const ConfigurationError& error) {  // The cluster rejects the key.
    record_rejection(error.what());
    runtime_.get_core().abandon_requests();
    next_turn_ns_ = 0;
  }
  if (sleeping_response_ != nullptr && is_ready(*sleeping_response_)) {
    sleeping_response_ = nullptr;
    check_system_call(eventfd_write(receiver_event_.get(), 1), "eventfd_write");
  }
}

// A peer sends the cause only as text.
void ClusterService::record_rejection(std::string_view cause) {
  const auto has_text = [&](std::string_view text) { return cause.find(text) != cause.npos; };
  is_rejection_permanent_ = has_text(fmt::format("key {:016x} ", key_id_)) ||
                            has_text("our key or its CA has expired") ||
                            has_text("evicted this client");
  const Nanoseconds now_ns = runtime_.get_clock().get_monotonic_ns();
  if (now_ns < next_rejection_log_ns_) return;
  next_rejection_log_ns_ = now_ns + kRejectionLogIntervalNs;
  spdlog::error("calls of this mount (key {:016x}) fail: {}", key_id_, cause);
}

void ClusterService::schedule_background_turn() {
  if (next_turn_ns_ >= next_background_turn_ns_) return;
  next_background_turn_ns_ = next_turn_ns_;
  background_waiter_.set_deadline(next_turn_ns_);
}

}  // namespace canopy::fuse
