#include "cluster/subprocess.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

namespace canopy {

std::ostream& operator<<(std::ostream& stream, const CommandResult& result) {
  return stream << "exit code " << result.exit_code << "\nstdout: " << result.output
                << "\nstderr: " << result.errors;
}

Subprocess::Subprocess(std::vector<std::string> command) {
  std::vector<char*> arguments(command.size() + 1);
  for (size_t index = 0; index < command.size(); ++index) arguments[index] = command[index].data();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  std::array<FileDescriptor, 2> write_ends;
  for (size_t index = 0; index < pipes_.size(); ++index) {
    std::array<int, 2> ends{};
    check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
    pipes_[index] = FileDescriptor(ends[0]);
    write_ends[index] = FileDescriptor(ends[1]);
    posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO + index);
  }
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
  while (result_.errors.find(text) == std::string::npos) {
    if (!read_output()) return false;
  }
  return true;
}

CommandResult Subprocess::wait_for_exit() {
  while (read_output()) {
  }
  int status = 0;
  check_system_call(waitpid(std::exchange(pid_, 0), &status, 0), "waitpid");
  result_.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return result_;
}

// Returns false after the end of both streams.
bool Subprocess::read_output() {
  if (!pipes_[0].is_open() && !pipes_[1].is_open()) return false;
  std::array<pollfd, 2> events = {{{pipes_[0].get(), POLLIN, 0}, {pipes_[1].get(), POLLIN, 0}}};
  check_system_call(poll(events.data(), events.size(), -1), "poll");
  for (size_t index = 0; index < events.size(); ++index) {
    if (events[index].revents == 0) continue;
    std::array<char, 65536> buffer{};
    const size_t size =
        check_system_call(read(events[index].fd, buffer.data(), buffer.size()), "read");
    (index == 0 ? result_.output : result_.errors).append(buffer.data(), size);
    if (size == 0) pipes_[index] = FileDescriptor();
  }
  return true;
}

}  // namespace canopy
