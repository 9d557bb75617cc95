#include "io/cpu_affinity.h"

#include <absl/algorithm/container.h>
#include <sched.h>

#include <fstream>
#include <iterator>
#include <string>
#include <vector>

#include "io/file_descriptor.h"

namespace canopy {
namespace {

cpu_set_t read_affinity() {
  cpu_set_t cpus;
  check_system_call(sched_getaffinity(0, sizeof(cpus), &cpus), "sched_getaffinity");
  return cpus;
}

}  // namespace

uint32_t get_core_count() {
  const cpu_set_t cpus = read_affinity();
  return CPU_COUNT(&cpus);
}

std::optional<int> find_disk_interrupt_cpu(std::istream& softirqs) {
  for (std::string word; softirqs >> word && word != "BLOCK:";) {
  }
  const std::vector<uint64_t> counts{std::istream_iterator<uint64_t>(softirqs), {}};
  const auto highest = absl::c_max_element(counts);
  if (counts.empty() || *highest <= absl::c_accumulate(counts, uint64_t{0}) / 2)
    return std::nullopt;
  return highest - counts.begin();
}

void avoid_disk_interrupt_cpu() {
  constexpr int kMinCpuCount = 8;
  cpu_set_t cpus = read_affinity();
  std::ifstream softirqs("/proc/softirqs");
  const std::optional<int> cpu = find_disk_interrupt_cpu(softirqs);
  if (!cpu || CPU_COUNT(&cpus) < kMinCpuCount) return;
  CPU_CLR(*cpu, &cpus);
  check_system_call(sched_setaffinity(0, sizeof(cpus), &cpus), "sched_setaffinity");
}

void disable_preemption_if_oversubscribed(uint32_t server_count) {
  const sched_param parameters{};
  if (server_count > get_core_count()) sched_setscheduler(0, SCHED_BATCH, &parameters);  // A hint.
}

}  // namespace canopy
