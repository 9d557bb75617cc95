// Mounts of one cluster, each of which can be paused, partitioned, or killed and replaced while
// callers use it.
#pragma once

#include <fmt/core.h>

#include <atomic>
#include <chrono>
#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>

#include "cluster/subprocess.h"

namespace canopy::mount_model {

using Clock = std::chrono::steady_clock;

// A workload with a single caller uses the first two mounts.
inline constexpr size_t kMountCount = 2;

// A result that the contract forbids.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A system call has failed with `error`, or has returned a short count if that is 0.
struct CallFailure : Violation {
  CallFailure(const std::string& message, int call_error) : Violation(message), error(call_error) {}

  int error;
};

// The mount was killed before a call returned, so the call may or may not have taken effect.
struct MountCrash : std::exception {};

template <typename... Arguments>
void require_contract(bool condition, fmt::format_string<Arguments...> format,
                      Arguments&&... arguments) {
  if (!condition) throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// One run of `canopy mount`. Each has its own mount point.
struct Mount {
  // Returns 0, or the errno of the system call that returned `result`. Throws MountCrash.
  int get_error(ssize_t result) const;
  // Returns `result`. Throws MountCrash, or CallFailure if the system call has failed.
  ssize_t check_call(ssize_t result, std::string_view operation) const;

  size_t index = 0;
  std::filesystem::path root;
  std::atomic<bool> is_killed = false;  // Set before the signal is sent.
  // The end of the last outage that could outlast its session. Clock::time_point::max() during one.
  std::atomic<Clock::time_point> expiry_end_time = Clock::time_point::min();
};

using MountPointer = std::shared_ptr<const Mount>;

enum class Outage : uint8_t { kPause, kPartition };

class MountSet {
 public:
  // Each of `commands` is a `canopy mount --foreground` without the mount point.
  // `can_partition` requires root and a network namespace of the test's own.
  MountSet(std::filesystem::path directory, const std::vector<std::vector<std::string>>& commands,
           bool can_partition = false);
  ~MountSet();

  size_t get_mount_count() const { return slots_.size(); }
  // Waits while the mount is being replaced. By then, the previous process has exited. Thread-safe.
  MountPointer get_mount(size_t index) const;
  // Sends SIGKILL, and mounts again. Throws Violation if the process had ended by itself.
  void crash_mount(size_t index);
  // Returns after `duration`, or once `during_outage` has returned if that is earlier.
  void run_outage(size_t index, Outage outage, std::chrono::milliseconds duration, bool may_expire,
                  const std::function<void()>& during_outage = {});

 private:
  struct Slot {
    std::vector<std::string> command;
    std::unique_ptr<Subprocess> process;
    mutable std::mutex mutex;  // Held during a replacement.
    std::shared_ptr<Mount> mount;
  };

  void start_mount(size_t index);
  CommandResult kill_mount(size_t index);

  const std::filesystem::path directory_;
  std::deque<Slot> slots_;
  size_t start_count_ = 0;
};

}  // namespace canopy::mount_model
