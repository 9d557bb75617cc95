// The memory, the cores and the disk space that a process may use.
#pragma once

#include <filesystem>
#include <mutex>
#include <thread>

#include "model/capacity.h"

namespace canopy {

// The least of the physical memory and the limits of the process's cgroup and of its
// ancestors. Reads /proc and /sys below `root`.
uint64_t read_available_memory(const std::filesystem::path& root = "/");
// The same for the calling thread's affinity and the CPU quotas, in whole cores. At least 1.
uint32_t read_available_core_count(const std::filesystem::path& root = "/");

// Measures a data directory on a thread of its own, because a slow disk blocks stat(2). The limit
// leaves free space for the next checkpoint, so it falls when other programs fill the file system.
class DiskUsageMonitor {
 public:
  // `directory` exists.
  DiskUsageMonitor(std::filesystem::path directory, uint64_t max_limit_bytes);

  // Sets the fields about the disk.
  Capacity get_capacity() const;

 private:
  void measure_usage();

  const std::filesystem::path directory_;
  const uint64_t max_limit_bytes_;
  mutable std::mutex mutex_;
  Capacity capacity_;
  std::jthread thread_;
};

}  // namespace canopy
