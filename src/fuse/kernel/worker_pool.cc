#include "fuse/kernel/worker_pool.h"

#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <linux/fuse.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <thread>

#include "fuse/input_waiter.h"
#include "fuse/request_scheduler.h"
#include "io/cpu_affinity.h"
#include "io/files.h"
#include "io/idle_cores.h"
#include "io/system_clock.h"

namespace canopy::fuse {
namespace {

// Every blocked call, a waiting lock included, occupies a thread.
constexpr size_t kMaxThreadCount = 8192;
constexpr size_t kMaxIdleThreadCount = 64;
// A thread's cache of freed memory keeps about 0.4 MiB of the heap resident, so idle threads end.
constexpr size_t kMinIdleThreadCount = 2;
constexpr int kIdleTimeoutMs = 2000;
// libfuse's signal handler only sets a flag.
constexpr std::chrono::milliseconds kExitPollInterval{250};
constexpr std::chrono::seconds kHandlerExitTimeout{2};

// One per four cores, from two to eight.
size_t get_max_active_count() { return std::clamp(get_core_count() / 4, 2U, 8U); }

bool is_connected(int device) {
  pollfd error_event{.fd = device};
  return poll(&error_event, 1, 0) == 0;
}

class WorkerPool {
 public:
  WorkerPool(fuse_session* session, RequestReceiver& receiver, const ConnectionWatchdog& watchdog,
             bool allows_polling, dev_t device)
      : session_(session),
        receiver_(receiver),
        watchdog_(watchdog),
        waiter_(fuse_session_fd(session)),
        scheduler_(
            fuse_session_fd(session), waiter_,
            {get_max_active_count(), allows_polling,
             [this] { return idle_cores_.has_idle_cores(read_system_clock(CLOCK_MONOTONIC)); },
             // The mounts of a host have consecutive numbers.
             minor(device)}) {}

  void serve_until_exit(const BackgroundTask& task) {
    std::jthread task_thread([&](const std::stop_token& stop) {
      task(stop);
      end_thread();
    });
    std::unique_lock lock(mutex_);
    ++thread_count_;
    start_thread();
    while (!has_exited()) thread_ended_.wait_for(lock, kExitPollInterval);
    waiter_.set_deadline(0);
    task_thread.request_stop();
    // A handler may be waiting in the kernel for a request that no thread will read.
    const int device = fuse_session_fd(session_);
    bool has_aborted = false;
    while (!thread_ended_.wait_for(lock, kHandlerExitTimeout, [&] { return thread_count_ == 0; })) {
      has_aborted |= is_connected(device);
      watchdog_.abort_connection();
    }
    // fuse_session_unmount takes an aborted device for a finished unmount, and does nothing.
    if (has_aborted)
      check_system_call(dup2(open_file("/dev/null", O_RDONLY).get(), device), "dup2");
    if (error_ != 0) throw std::system_error(error_, std::generic_category(), "/dev/fuse");
  }

 private:
  bool has_exited() const { return fuse_session_exited(session_) != 0; }

  // Requires `mutex_`.
  void start_thread() {
    std::thread([this] { serve_requests(); }).detach();
    ++thread_count_;
    ++idle_count_;
  }

  void serve_requests() {
    fuse_buf buffer{};
    while (const fuse_in_header* request = receive_request(buffer)) {
      begin_request();
      const fuse_buf deferred{.size = request->len, .mem = const_cast<fuse_in_header*>(request)};
      fuse_session_process_buf(session_, request == buffer.mem ? &buffer : &deferred);
      receiver_.end_request();
      if (!end_request()) break;
    }
    prepare_wait();
    std::free(buffer.mem);
    end_thread();
  }

  void end_thread() {
    const std::lock_guard lock(mutex_);
    --thread_count_;
    thread_ended_.notify_one();
  }

  // The handler may block, so another thread must be available for the next request.
  void begin_request() {
    const std::lock_guard lock(mutex_);
    if (--idle_count_ > 0 || thread_count_ == kMaxThreadCount) return;
    prepare_wait();
    try {
      start_thread();
    } catch (const std::system_error& error) {
      spdlog::warn("cannot start thread {}: {}", thread_count_ + 1, error.what());
    }
  }

  // Returns false if the calling thread must end.
  bool end_request() {
    const std::lock_guard lock(mutex_);
    if (idle_count_ >= kMaxIdleThreadCount) return false;
    ++idle_count_;
    return true;
  }

  // Returns false if the calling thread must end.
  bool handle_idle_timeout() {
    const std::lock_guard lock(mutex_);
    if (idle_count_ <= kMinIdleThreadCount) return true;
    --idle_count_;
    return false;
  }

  // Returns null if the calling thread must end.
  const fuse_in_header* receive_request(fuse_buf& buffer) {
    const auto read_device = [&] {
      return read_request(buffer) ? static_cast<const fuse_in_header*>(buffer.mem) : nullptr;
    };
    while (!has_exited()) {
      if (const fuse_in_header* request = scheduler_.receive_request(read_device)) return request;
      while (!waiter_.wait_for_input(kIdleTimeoutMs))
        if (!handle_idle_timeout()) return nullptr;
    }
    return nullptr;
  }

  bool read_request(fuse_buf& buffer) {
    const int result = receiver_.receive_request(session_, buffer);
    if (result < 0 && result != -EAGAIN && result != -EINTR) {
      // A read that races with the unmount fails with ECONNABORTED instead of ENODEV.
      if (result != -ECONNABORTED) error_ = -result;
      fuse_session_exit(session_);
    }
    if (result > 0) watchdog_.record_request(buffer.mem);
    return result > 0;
  }

  fuse_session* const session_;
  RequestReceiver& receiver_;
  const ConnectionWatchdog& watchdog_;
  IdleCoreMonitor idle_cores_;
  InputWaiter waiter_;
  RequestScheduler scheduler_;
  std::atomic<int> error_ = 0;

  SpinningMutex mutex_;  // Guards the members below.
  std::condition_variable_any thread_ended_;
  size_t thread_count_ = 0;
  size_t idle_count_ = 0;
};

}  // namespace

void run_worker_pool(fuse_session* session, RequestReceiver& receiver,
                     const ConnectionWatchdog& watchdog, bool allows_polling, dev_t device,
                     const BackgroundTask& task) {
  check_system_call(fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK), "/dev/fuse");
  WorkerPool(session, receiver, watchdog, allows_polling, device).serve_until_exit(task);
}

}  // namespace canopy::fuse
