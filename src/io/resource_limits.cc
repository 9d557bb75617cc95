#include "io/resource_limits.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>

namespace canopy {
namespace {

constexpr std::chrono::milliseconds kMeasurementInterval(250);

// The process's cgroups of version 2, or of version 1 for `controller`, and their ancestors.
std::vector<std::filesystem::path> list_cgroup_directories(const std::filesystem::path& root,
                                                           const std::string& controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3) continue;
    const std::string& controllers = fields[1];  // Empty for version 2.
    if (!controllers.empty() &&
        !absl::StrContains(absl::StrCat(",", controllers, ","), absl::StrCat(",", controller, ",")))
      continue;
    // A container has its own group at the top, whatever the path says.
    std::filesystem::path directory = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& name : std::filesystem::path(fields[2]))
      directories.push_back(directory /= name.relative_path());
  }
  return directories;
}

}  // namespace

uint64_t read_available_memory(const std::filesystem::path& root) {
  uint64_t available_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const std::filesystem::path& directory : list_cgroup_directories(root, "memory")) {
    for (const char* file : {"memory.high", "memory.max", "memory.limit_in_bytes"}) {
      // The value "max" is not a number.
      if (uint64_t limit_bytes = 0; std::ifstream(directory / file) >> limit_bytes) {
        available_bytes = std::min(available_bytes, limit_bytes);
      }
    }
  }
  return available_bytes;
}

uint32_t read_available_core_count(const std::filesystem::path& root) {
  cpu_set_t cpus;
  int64_t core_count = sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
  for (const std::filesystem::path& directory : list_cgroup_directories(root, "cpu")) {
    int64_t quota_us = 0;  // Without a limit, version 2 has "max", and version 1 has -1.
    int64_t period_us = 0;
    if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
      std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
      std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
    }
    if (quota_us > 0 && period_us > 0) core_count = std::min(core_count, quota_us / period_us);
  }
  return std::max<int64_t>(core_count, 1);
}

DiskUsageMonitor::DiskUsageMonitor(std::filesystem::path directory, uint64_t max_limit_bytes)
    : directory_(std::move(directory)), max_limit_bytes_(max_limit_bytes) {
  measure_usage();
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(kMeasurementInterval);
      measure_usage();
    }
  });
}

Capacity DiskUsageMonitor::get_capacity() const {
  const std::scoped_lock lock(mutex_);
  return capacity_;
}

void DiskUsageMonitor::measure_usage() {
  std::error_code error;
  uint64_t used_bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    const uint64_t file_size = entry.file_size(error);
    if (!error) used_bytes += file_size;  // The server renames and removes files meanwhile.
  }
  const uint64_t free_bytes = std::filesystem::space(directory_, error).available;
  if (error) return;
  const uint64_t limit_bytes = compute_disk_limit(used_bytes, free_bytes);
  const std::scoped_lock lock(mutex_);
  capacity_ = {.disk = {used_bytes, std::min(limit_bytes, max_limit_bytes_)},
               .free_disk_bytes = free_bytes};
}

}  // namespace canopy
