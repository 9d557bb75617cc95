#include "bench/driver/worker_pool.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>
#include <list>
#include <thread>

#include "client/blocking_client.h"
#include "io/configuration.h"
#include "io/cpu_affinity.h"
#include "io/file_descriptor.h"
#include "io/system_clock.h"

namespace canopy {

struct Worker::SharedState {
  std::atomic<uint64_t> progress;
  std::atomic<size_t> ready_count;
  std::atomic<size_t> finished_count;
  std::atomic<Nanoseconds> start_ns;
};

namespace {

constexpr uint64_t kProgressBatchSize = 256;
constexpr Nanoseconds kProgressIntervalNs = 2 * kSecond;
constexpr Nanoseconds kStartDelayNs = 100 * kMillisecond;
constexpr std::chrono::milliseconds kBarrierPollInterval(5);

// A worker's exit status. With any but kResult, its output is an error message.
enum WorkerStatus : int { kResult = 0, kFailure = 100, kWrongResult, kUnavailable, kMisconfigured };

std::pair<WorkerStatus, std::string> call_worker_function(const WorkerFunction& function,
                                                          Worker& worker) {
  try {
    avoid_disk_interrupt_cpu();
    // Linux divides CPU time between sessions first, and each server of a local cluster has one.
    check_system_call(setsid(), "setsid");
    return {kResult, function(worker)};
  } catch (const WrongResultError& error) {
    return {kWrongResult, error.what()};
  } catch (const UnavailableError& error) {
    return {kUnavailable, error.what()};
  } catch (const ConfigurationError& error) {
    return {kMisconfigured, error.what()};
  } catch (const std::exception& error) {
    return {kFailure, error.what()};
  }
}

class WorkerProcess {
 public:
  WorkerProcess(const WorkerFunction& function, Worker worker) {
    std::array<int, 2> pipe_ends{};
    check_system_call(pipe(pipe_ends.data()), "pipe");
    read_end_ = FileDescriptor(pipe_ends[0]);
    const FileDescriptor write_end(pipe_ends[1]);
    const pid_t parent = getpid();
    pid_ = check_system_call(fork(), "fork");
    if (pid_ != 0) return;
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(kFailure);
    const auto [status, output] = call_worker_function(function, worker);
    std::FILE* stream = fdopen(write_end.get(), "w");
    const bool is_written = std::fwrite(output.data(), 1, output.size(), stream) == output.size();
    _exit(is_written && std::fflush(stream) == 0 ? status : kFailure);
  }
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess() {
    if (!is_running()) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  bool is_running() const { return read_end_.is_open(); }
  int get_descriptor() const { return read_end_.get(); }
  std::string take_output() { return std::move(output_); }

  // Throws the worker's error at the end of its output.
  void read_output() {
    std::array<char, 1 << 16> buffer;
    const ssize_t size =
        check_system_call(read(read_end_.get(), buffer.data(), buffer.size()), "read");
    output_.append(buffer.data(), size);
    if (size == 0) check_exit_status();
  }

 private:
  void check_exit_status() {
    read_end_ = {};
    int status = 0;
    check_system_call(waitpid(pid_, &status, 0), "waitpid");
    if (WIFSIGNALED(status)) {
      throw std::runtime_error(
          fmt::format("worker process {} was killed by signal {}", pid_, WTERMSIG(status)));
    }
    switch (WEXITSTATUS(status)) {
      case kResult:
        return;
      case kFailure:
        throw std::runtime_error(output_);
      case kWrongResult:
        throw WrongResultError(output_);
      case kUnavailable:
        throw UnavailableError(output_);
      case kMisconfigured:
        throw ConfigurationError(output_);
      default:
        throw std::runtime_error(
            fmt::format("worker process {} exited with status {}", pid_, WEXITSTATUS(status)));
    }
  }

  pid_t pid_ = 0;
  FileDescriptor read_end_;
  std::string output_;
};

// Returns false once every worker has exited.
bool read_outputs(std::list<WorkerProcess>& processes) {
  std::vector<WorkerProcess*> running;
  std::vector<pollfd> descriptors;
  for (WorkerProcess& process : processes) {
    if (!process.is_running()) continue;
    running.push_back(&process);
    descriptors.push_back({.fd = process.get_descriptor(), .events = POLLIN});
  }
  if (running.empty()) return false;
  check_system_call(
      poll(descriptors.data(), descriptors.size(), kProgressIntervalNs / kMillisecond), "poll");
  for (size_t index = 0; index < running.size(); ++index) {
    if (descriptors[index].revents != 0) running[index]->read_output();
  }
  return true;
}

}  // namespace

uint32_t get_default_process_count() { return std::max(1U, get_core_count() / 4); }

void Worker::add_progress(uint64_t item_count) {
  unpublished_count_ += item_count;
  if (unpublished_count_ >= kProgressBatchSize) {
    shared_.progress += std::exchange(unpublished_count_, 0);
  }
}

Nanoseconds Worker::wait_for_start(std::optional<Nanoseconds> start_wall_ns) {
  if (++shared_.ready_count == worker_count_) {
    const SystemClock clock;
    const Nanoseconds delay_ns =
        start_wall_ns ? *start_wall_ns - clock.get_wall_ns() : kStartDelayNs;
    if (delay_ns < kStartDelayNs) {
      throw std::runtime_error(fmt::format("the run was ready {:.1f} s after its start time",
                                           (kStartDelayNs - delay_ns) / 1e9));
    }
    shared_.start_ns = clock.get_monotonic_ns() + delay_ns;
  }
  while (shared_.start_ns == 0) std::this_thread::sleep_for(kBarrierPollInterval);
  return shared_.start_ns;
}

void Worker::mark_finished() { ++shared_.finished_count; }

bool Worker::are_all_finished() const { return shared_.finished_count == worker_count_; }

void Worker::wait_for_end() {
  mark_finished();
  while (!are_all_finished()) std::this_thread::sleep_for(kBarrierPollInterval);
}

std::vector<WorkerFunction> partition_work(
    uint32_t process_count, const std::function<std::string(Worker&, Partition)>& function) {
  std::vector<WorkerFunction> functions;
  functions.reserve(process_count);
  for (uint32_t index = 0; index < process_count; ++index) {
    functions.emplace_back([=](Worker& worker) {
      return function(worker, {index, process_count});
    });
  }
  return functions;
}

std::vector<std::string> run_workers(const std::vector<WorkerFunction>& functions,
                                     std::string_view phase_name, uint64_t item_count) {
  constexpr size_t kSharedSize = sizeof(Worker::SharedState);
  void* memory =
      mmap(nullptr, kSharedSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  const absl::Cleanup unmap_memory = [memory] { munmap(memory, kSharedSize); };
  auto& shared = *new (memory) Worker::SharedState();

  std::fflush(nullptr);  // A worker must not inherit buffered output.
  std::list<WorkerProcess> processes;
  for (const WorkerFunction& function : functions) {
    processes.emplace_back(function, Worker(shared, functions.size()));
  }
  const SystemClock clock;
  for (Nanoseconds printed_ns = clock.get_monotonic_ns(); read_outputs(processes);) {
    if (item_count == 0 || clock.get_monotonic_ns() < printed_ns + kProgressIntervalNs) continue;
    printed_ns = clock.get_monotonic_ns();
    fmt::print(stderr, "{}: {} of {}\n", phase_name, shared.progress.load(), item_count);
  }
  std::vector<std::string> outputs;
  outputs.reserve(processes.size());
  for (WorkerProcess& process : processes) outputs.push_back(process.take_output());
  return outputs;
}

}  // namespace canopy
