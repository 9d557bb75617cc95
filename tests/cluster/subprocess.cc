#include "cluster/subprocess.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

namespace canopy {

std::ostream& operator<<(std::ostream& stream, const CommandResult& result) {
  return stream << "exit code " << result.exit_code << "\nstdout: " << result.output
                << "\nstderr: " << result.errors;
}

Subprocess::Subprocess(std::vector<std::string> command)
    : error_file_(check_system_call(memfd_create("stderr", MFD_CLOEXEC), "memfd_create")) {
  std::vector<char*> arguments(command.size() + 1);
  for (size_t index = 0; index < command.size(); ++index) arguments[index] = command[index].data();
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  output_pipe_ = FileDescriptor(ends[0]);
  const FileDescriptor write_end(ends[1]);
  check_system_call(fcntl(error_file_.get(), F_SETFL, O_APPEND), "fcntl");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, write_end.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_file_.get(), STDERR_FILENO);
  const int error = posix_spawnp(&pid_, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), command[0]);
}

Subprocess::~Subprocess() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool Subprocess::wait_for_error_text(std::string_view text) {
  constexpr int kPollIntervalMs = 2;
  while (true) {
    const bool is_open = read_streams(kPollIntervalMs);
    if (result_.errors.find(text) != std::string::npos) return true;
    if (!is_open) return false;
  }
}

CommandResult Subprocess::wait_for_exit() {
  while (read_streams(/*timeout_ms=*/-1)) {
  }
  int status = 0;
  check_system_call(waitpid(std::exchange(pid_, 0), &status, 0), "waitpid");
  read_streams(/*timeout_ms=*/0);
  result_.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return result_;
}

// Returns false after the end of stdout.
bool Subprocess::read_streams(int timeout_ms) {
  std::array<char, 65536> buffer{};
  pollfd event{output_pipe_.get(), POLLIN, 0};
  if (output_pipe_.is_open() &&
      check_system_call(TEMP_FAILURE_RETRY(poll(&event, 1, timeout_ms)), "poll") > 0) {
    const size_t size = check_system_call(read(event.fd, buffer.data(), buffer.size()), "read");
    result_.output.append(buffer.data(), size);
    if (size == 0) output_pipe_ = FileDescriptor();
  }
  while (const size_t size =
             check_system_call(pread(error_file_.get(), buffer.data(), buffer.size(),
                                     static_cast<off_t>(result_.errors.size())),
                               "pread")) {
    result_.errors.append(buffer.data(), size);
  }
  return output_pipe_.is_open();
}

}  // namespace canopy
