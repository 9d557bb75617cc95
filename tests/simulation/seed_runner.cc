#include "simulation/seed_runner.h"

#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "io/file_descriptor.h"

namespace canopy::simulation {
namespace {

constexpr uint64_t kBatchSeedCount = 20;
constexpr uint64_t kProgressSeedCount = 5000;
constexpr time_t kCpuLimitSeconds = 60;  // Per seed.

using SimulateFunction = std::function<SimulationResult(uint64_t)>;

struct Batch {
  SeedRange seeds;
  FileDescriptor output;
};

// Writes one line "passed NAME COUNT ..." for each seed to stderr. Stops at the first failure,
// whose cause is then the remaining output.
[[noreturn]] void run_batch(SeedRange seeds, const SimulateFunction& simulate) {
  try {
    for (uint64_t seed = seeds.first; seed <= seeds.last; ++seed) {
      const itimerval limit{.it_value = {.tv_sec = kCpuLimitSeconds}};
      setitimer(ITIMER_PROF, &limit, nullptr);
      std::string line = "passed";
      for (const auto& [name, count] : simulate(seed).counts) {
        line += fmt::format(" {} {}", name, count);
      }
      fmt::print(stderr, "{}\n", line);
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
  }
  _exit(0);
}

std::string read_output(const FileDescriptor& file) {
  std::string text(lseek(file.get(), 0, SEEK_END), '\0');
  check_system_call(pread(file.get(), text.data(), text.size(), 0), "pread");
  return text;
}

// Returns the first seed of `batch` that did not run.
uint64_t add_batch_results(const Batch& batch, int wait_status, SeedReport& report) {
  std::istringstream output(read_output(batch.output));
  std::string line;
  uint64_t seed = batch.seeds.first;
  for (; std::getline(output, line) && line.starts_with("passed"); ++seed, line.clear()) {
    ++report.passed_count;
    std::istringstream fields(line.substr(std::strlen("passed")));
    std::string name;
    for (uint64_t count = 0; fields >> name >> count;) report.counts[name] += count;
  }
  if (seed > batch.seeds.last) return seed;
  if (line.empty()) {
    const int signal = WTERMSIG(wait_status);
    line = signal == SIGPROF ? "CPU time limit exceeded" : strsignal(signal);
  }
  fmt::print(stderr, "seed {} failed: {}\n", seed, line);
  report.failures[seed] = line;
  return seed + 1;
}

}  // namespace

SeedReport run_seeds(SeedRange seeds, uint32_t job_count, const SimulateFunction& simulate) {
  SeedReport report;
  std::vector<SeedRange> pending{seeds};
  std::map<pid_t, Batch> running;
  uint64_t next_progress_count = kProgressSeedCount;
  while (!pending.empty() || !running.empty()) {
    while (!pending.empty() && running.size() < job_count) {
      SeedRange& range = pending.back();
      Batch batch{{range.first, std::min(range.last, range.first + kBatchSeedCount - 1)},
                  FileDescriptor(check_system_call(memfd_create("output", 0), "memfd_create"))};
      range.first = batch.seeds.last + 1;
      if (range.first > range.last) pending.pop_back();
      const pid_t child = check_system_call(fork(), "fork");
      if (child == 0) {
        dup2(batch.output.get(), STDERR_FILENO);
        run_batch(batch.seeds, simulate);
      }
      running.emplace(child, std::move(batch));
    }
    int wait_status = 0;
    const auto finished = running.extract(check_system_call(wait(&wait_status), "wait"));
    const Batch& batch = finished.mapped();
    const uint64_t next_seed = add_batch_results(batch, wait_status, report);
    if (next_seed <= batch.seeds.last) pending.push_back({next_seed, batch.seeds.last});
    if (report.passed_count >= next_progress_count) {
      fmt::print(stderr, "{} seeds have passed\n", report.passed_count);
      next_progress_count += kProgressSeedCount;
    }
  }
  return report;
}

}  // namespace canopy::simulation
