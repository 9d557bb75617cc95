#include "simulation/trial_runner.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "io/files.h"
#include "simulation/simulated_cluster.h"

namespace canopy::simulation {
namespace {

// Copy-on-write would split the child's huge pages, which doubles its run time.
void copy_huge_pages() {
  constexpr uintptr_t kHugePageSize = 2 << 20;
  constexpr int kMadviseCollapse = 25;  // Of Linux 6.1. An earlier kernel refuses it.
  std::ifstream maps("/proc/self/smaps");
  std::vector<std::pair<uintptr_t, uintptr_t>> mappings;
  std::pair<uintptr_t, uintptr_t> mapping;
  for (std::string line; std::getline(maps, line);) {
    if (line.find(" rw-p ") != std::string::npos) {
      size_t size = 0;
      mapping.first = std::stoull(line, &size, 16);
      mapping.second = std::stoull(line.substr(size + 1), nullptr, 16);
    } else if (line.starts_with("AnonHugePages:") && !line.ends_with(" 0 kB")) {
      mappings.push_back(mapping);
    }
  }
  for (const auto& [begin, end] : mappings) {
    for (uintptr_t address = (begin + kHugePageSize - 1) & -kHugePageSize;
         address + kHugePageSize <= end; address += kHugePageSize) {
      void* const page = std::bit_cast<void*>(address);
      unsigned char residence = 0;
      if (mincore(page, 1, &residence) != 0 || (residence & 1) == 0) continue;
      madvise(page, 1, MADV_POPULATE_WRITE);
      madvise(page, kHugePageSize, kMadviseCollapse);
    }
  }
}

[[noreturn]] void run_child(const FileDescriptor& output, const std::function<Report()>& run) {
  try {
    copy_huge_pages();
    write_all_bytes(output, run().dump(), "the trial's output");
    std::fflush(stdout);
    std::_Exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    std::_Exit(1);
  }
}

void wait_for_child() {
  int wait_status = 0;
  check_system_call(wait(&wait_status), "wait");
  if (wait_status == 0) return;
  while (wait(nullptr) > 0) continue;
  throw SimulationFailure(fmt::format("a trial ended with wait status {}", wait_status));
}

Report select_figures(const Report& rows, size_t rank) {
  Report figures;
  for (const auto& [name, first_value] : rows.front().items()) {
    std::vector<Report> values;
    for (const Report& row : rows) values.push_back(row.at(name));
    std::ranges::sort(values, {}, [](const Report& value) {
      return value.is_null() ? INFINITY : value.get<double>();
    });
    figures[name] = values[rank];
  }
  return figures;
}

}  // namespace

Report run_trials(uint32_t trial_count, uint32_t job_count,
                  const std::function<Report(uint32_t)>& run_trial) {
  std::vector<FileDescriptor> outputs;
  std::fflush(stdout);
  for (uint32_t trial = 0; trial < trial_count + job_count; ++trial) {
    if (trial >= job_count) wait_for_child();
    if (trial >= trial_count) continue;
    outputs.emplace_back(check_system_call(memfd_create("trial", 0), "memfd_create"));
    if (check_system_call(fork(), "fork") == 0)
      run_child(outputs.back(), [&] { return run_trial(trial); });
  }
  Report rows;
  for (const FileDescriptor& output : outputs)
    rows.push_back(Report::parse(std::ifstream(fmt::format("/proc/self/fd/{}", output.get()))));
  return {{"trials", rows},
          {"median_of_trials", select_figures(rows, rows.size() / 2)},
          {"worst_of_trials", select_figures(rows, rows.size() - 1)}};
}

}  // namespace canopy::simulation
