#include "io/resource_limits.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <fstream>

namespace canopy {
namespace {

constexpr std::chrono::milliseconds kMeasurementInterval(250);

}  // namespace

uint64_t read_available_memory(const std::filesystem::path& root) {
  uint64_t available_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3) continue;
    const std::string& controllers = fields[1];  // Empty for version 2.
    if (!controllers.empty() && !absl::StrContains(absl::StrCat(",", controllers, ","), ",memory,"))
      continue;
    // A container has its own group at the top, whatever the path says.
    std::filesystem::path directory = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& name : std::filesystem::path(fields[2])) {
      directory /= name.relative_path();
      for (const char* file : {"memory.high", "memory.max", "memory.limit_in_bytes"}) {
        // The value "max" is not a number.
        if (uint64_t limit_bytes = 0; std::ifstream(directory / file) >> limit_bytes) {
          available_bytes = std::min(available_bytes, limit_bytes);
        }
      }
    }
  }
  return available_bytes;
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
