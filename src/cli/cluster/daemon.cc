#include "cli/cluster/daemon.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <fstream>

#include "io/cpu_affinity.h"
#include "io/files.h"

namespace canopy {
namespace {

constexpr int kTerminateTimeoutMs = 5000;
constexpr int kExitTimeoutMs = 60'000;

// A pidfd, which never refers to a later process with the same pid.
class ProcessHandle {
 public:
  explicit ProcessHandle(pid_t pid) : pid_(pid), descriptor_(syscall(SYS_pidfd_open, pid, 0)) {
    if (errno != ESRCH) check_system_call(descriptor_.get(), "pidfd_open");
  }

  void send_signal(int signal) const {
    if (!descriptor_.is_open()) return;
    const long result = syscall(SYS_pidfd_send_signal, descriptor_.get(), signal, nullptr, 0);
    if (errno != ESRCH) check_system_call(result, "pidfd_send_signal");
  }

  bool has_exited_within(int timeout_ms) const {
    pollfd exit_event{descriptor_.get(), POLLIN, 0};
    return !descriptor_.is_open() ||
           check_system_call(poll(&exit_event, 1, timeout_ms), "poll") > 0;
  }

  void wait_for_exit() const {
    if (has_exited_within(kExitTimeoutMs)) return;
    throw std::runtime_error(fmt::format("process {} did not exit in {} ms", pid_, kExitTimeoutMs));
  }

 private:
  pid_t pid_;
  FileDescriptor descriptor_;  // Not open if the process had already been reaped.
};

// A fatal signal stays pending while the kernel frees the memory of its target.
bool has_pending_fatal_signal(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  uint64_t pending_signals = 0;
  for (std::string word; status >> word;) {
    if (word == "ShdPnd:") status >> std::hex >> pending_signals;
  }
  return (pending_signals & (1U << (SIGKILL - 1) | 1U << (SIGTERM - 1))) != 0;
}

// Runs in the child of fork. Returns only on failure.
void execute_daemon(const char* directory, int lock, int log, char* const* arguments) {
  if (setsid() < 0 || dup2(lock, STDIN_FILENO) < 0 || dup2(log, STDOUT_FILENO) < 0 ||
      dup2(log, STDERR_FILENO) < 0 || chdir(directory) < 0) {
    return;
  }
  close(lock);  // Now, because closing any descriptor of a file releases its record lock.
  struct flock record_lock = {.l_type = F_WRLCK};
  // An exiting predecessor releases its record lock before its ports, and its flock after them.
  if (fcntl(STDIN_FILENO, F_SETLK, &record_lock) < 0 || flock(STDIN_FILENO, LOCK_EX) < 0 ||
      close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) < 0) {
    return;
  }
  execvp(arguments[0], arguments);
}

}  // namespace

bool Daemon::is_running() const {
  const std::optional<pid_t> pid = find_pid();
  if (pid && has_pending_fatal_signal(*pid)) ProcessHandle(*pid).wait_for_exit();
  return find_pid().has_value();
}

void Daemon::start() const {
  std::vector<char*> arguments(command_.size() + 1);
  for (size_t index = 0; index < command_.size(); ++index) {
    arguments[index] = const_cast<char*>(command_[index].c_str());
  }
  const FileDescriptor lock = open_file(directory_ / "lock", O_RDWR | O_CREAT);
  const FileDescriptor log = open_file(directory_ / "log", O_WRONLY | O_CREAT | O_APPEND);
  std::array<int, 2> error_pipe{};  // Carries errno, or is closed by a successful exec.
  check_system_call(pipe2(error_pipe.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor error_input(error_pipe[0]);

  avoid_disk_interrupt_cpu();
  const pid_t pid = check_system_call(fork(), "fork");
  int error = 0;
  if (pid == 0) {
    execute_daemon(directory_.c_str(), lock.get(), log.get(), arguments.data());
    error = errno;
    std::ignore = write(error_pipe[1], &error, sizeof error);
    _exit(1);
  }
  close(error_pipe[1]);
  if (check_system_call(read(error_input.get(), &error, sizeof error), "read") > 0) {
    throw std::system_error(error, std::generic_category(), "cannot run " + command_[0]);
  }
  write_private_file(directory_ / "pid", fmt::format("{}\n", pid));
}

void Daemon::check_running() const {
  if (is_running()) return;
  const std::string log_file = directory_ / "log";
  std::ifstream log(log_file);
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  throw std::runtime_error(fmt::format("{} exited; {} ends with: {}",
                                       directory_.filename().string(), log_file, last_line));
}

void Daemon::stop_all(std::span<const Daemon> daemons) {
  std::vector<ProcessHandle> processes;
  for (const Daemon& daemon : daemons) {
    const std::optional<pid_t> pid = daemon.find_pid();
    if (!pid) continue;
    ProcessHandle process(*pid);
    if (daemon.find_pid() == pid) processes.push_back(std::move(process));
  }
  for (const ProcessHandle& process : processes) {
    process.send_signal(SIGTERM);
    process.send_signal(SIGCONT);
  }
  for (const ProcessHandle& process : processes) {
    if (!process.has_exited_within(kTerminateTimeoutMs)) process.send_signal(SIGKILL);
    process.wait_for_exit();
  }
  for (const Daemon& daemon : daemons) std::filesystem::remove(daemon.directory_ / "pid");
}

std::optional<pid_t> Daemon::find_pid() const {
  if (!std::filesystem::exists(directory_ / "lock")) return std::nullopt;
  const FileDescriptor lock = open_file(directory_ / "lock", O_RDONLY);
  struct flock holder = {.l_type = F_WRLCK};
  check_system_call(fcntl(lock.get(), F_GETLK, &holder), "fcntl");
  return holder.l_type == F_UNLCK ? std::nullopt : std::optional(holder.l_pid);
}

}  // namespace canopy
