#include "mount_model/mount_pair.h"

#include <csignal>
#include <cstring>

namespace canopy::mount_model {

int Mount::get_error(ssize_t result) const {
  const int error = result < 0 ? errno : 0;
  if (is_killed) throw MountCrash();
  return error;
}

ssize_t Mount::check_call(ssize_t result, std::string_view operation) const {
  const int error = get_error(result);
  if (error == 0) return result;
  throw Violation(fmt::format("{} on mount {} failed: {}", operation, index, std::strerror(error)));
}

MountPair::MountPair(std::filesystem::path directory,
                     std::array<std::vector<std::string>, kMountCount> commands)
    : directory_(std::move(directory)), commands_(std::move(commands)) {
  for (size_t index = 0; index < kMountCount; ++index) start_mount(index);
}

MountPair::~MountPair() {
  for (size_t index = 0; index < kMountCount; ++index) {
    if (processes_[index]) fmt::print("{}", kill_mount(index).errors);
  }
}

MountPointer MountPair::get_mount(size_t index) const {
  const std::lock_guard lock(mutexes_[index]);
  require_contract(processes_[index] != nullptr, "mount {} could not be replaced", index);
  return mounts_[index];
}

void MountPair::crash_mount(size_t index) {
  const std::lock_guard lock(mutexes_[index]);
  const CommandResult result = kill_mount(index);
  start_mount(index);
  require_contract(
      result.exit_code == 128 + SIGKILL && result.errors.find("Sanitizer") == std::string::npos,
      "mount {} ended with exit code {}: {}", index, result.exit_code, result.errors);
}

void MountPair::start_mount(size_t index) {
  auto mount = std::make_shared<Mount>();
  mount->index = index;
  mount->root = directory_ / fmt::format("mount-{}", start_count_++);
  std::filesystem::create_directory(mount->root);
  std::vector<std::string> command = commands_[index];
  command.push_back(mount->root);
  auto process = std::make_unique<Subprocess>(command);
  if (!process->wait_for_error_text("mounted on"))
    throw std::runtime_error("cannot mount: " + process->wait_for_exit().errors);
  processes_[index] = std::move(process);
  mounts_[index] = std::move(mount);
}

CommandResult MountPair::kill_mount(size_t index) {
  const std::shared_ptr<Mount>& mount = mounts_[index];
  mount->is_killed = true;
  kill(processes_[index]->get_pid(), SIGKILL);
  CommandResult result = std::exchange(processes_[index], nullptr)->wait_for_exit();
  Subprocess({"fusermount3", "-uz", mount->root}).wait_for_exit();
  return result;
}

}  // namespace canopy::mount_model
