// Two mounts of one cluster, each of which can be killed and replaced while callers use it.
#pragma once

#include <fmt/core.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>

#include "cluster/subprocess.h"

namespace canopy::mount_model {

inline constexpr size_t kMountCount = 2;

// A result that the contract forbids.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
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
  // Returns `result`. Throws MountCrash, or Violation if the system call has failed.
  ssize_t check_call(ssize_t result, std::string_view operation) const;

  size_t index = 0;
  std::filesystem::path root;
  std::atomic<bool> is_killed = false;  // Set before the signal is sent.
};

using MountPointer = std::shared_ptr<const Mount>;

class MountPair {
 public:
  // Each of `commands` is a `canopy mount --foreground` without the mount point.
  MountPair(std::filesystem::path directory,
            std::array<std::vector<std::string>, kMountCount> commands);
  ~MountPair();

  // Waits while the mount is being replaced. By then, the previous process has exited. Thread-safe.
  MountPointer get_mount(size_t index) const;
  // Sends SIGKILL, and mounts again. Throws Violation if the process had ended by itself.
  void crash_mount(size_t index);

 private:
  void start_mount(size_t index);
  CommandResult kill_mount(size_t index);

  const std::filesystem::path directory_;
  const std::array<std::vector<std::string>, kMountCount> commands_;
  std::array<std::unique_ptr<Subprocess>, kMountCount> processes_;
  size_t start_count_ = 0;
  mutable std::array<std::mutex, kMountCount> mutexes_;  // Held during a replacement.
  std::array<std::shared_ptr<Mount>, kMountCount> mounts_;
};

}  // namespace canopy::mount_model
