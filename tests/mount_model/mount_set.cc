#include "mount_model/mount_set.h"

#include <csignal>
#include <cstring>

namespace canopy::mount_model {
namespace {

// The packet filter selects a mount's sockets by their group id, which is this plus its index.
constexpr size_t kFirstGroupId = 4242;

}  // namespace

int Mount::get_error(ssize_t result) const {
  const int error = result < 0 ? errno : 0;
  if (is_killed) throw MountCrash();
  return error;
}

ssize_t Mount::check_call(ssize_t result, std::string_view operation) const {
  const int error = get_error(result);
  if (error == 0) return result;
  throw CallFailure(
      fmt::format("{} on mount {} failed: {}", operation, index, std::strerror(error)), error);
}

MountSet::MountSet(std::filesystem::path directory,
                   const std::vector<std::vector<std::string>>& commands, bool can_partition)
    : directory_(std::move(directory)), slots_(commands.size()) {
  for (size_t index = 0; index < slots_.size(); ++index) {
    std::vector<std::string>& command = slots_[index].command;
    if (can_partition)
      command = {"setpriv", "--regid", std::to_string(kFirstGroupId + index), "--clear-groups"};
    command.insert(command.end(), commands[index].begin(), commands[index].end());
    start_mount(index);
  }
}

MountSet::~MountSet() {
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].process) fmt::print("{}", kill_mount(index).errors);
  }
}

MountPointer MountSet::get_mount(size_t index) const {
  const std::lock_guard lock(slots_[index].mutex);
  require_contract(slots_[index].process != nullptr, "mount {} could not be replaced", index);
  return slots_[index].mount;
}

void MountSet::crash_mount(size_t index) {
  const std::lock_guard lock(slots_[index].mutex);
  const CommandResult result = kill_mount(index);
  start_mount(index);
  require_contract(
      result.exit_code == 128 + SIGKILL && result.errors.find("Sanitizer") == std::string::npos,
      "mount {} ended with exit code {}: {}", index, result.exit_code, result.errors);
}

// Another process ends the outage: an exec or a page fault of this one can wait for the mount.
void MountSet::run_outage(size_t index, Outage outage, std::chrono::milliseconds duration,
                          bool may_expire, const std::function<void()>& during_outage) {
  const Slot& slot = slots_[index];
  const std::string pause =
      fmt::format("trap 'kill -CONT {0}' EXIT; kill -STOP {0}", slot.process->get_pid());
  const std::string partition = fmt::format(R"(trap 'nft delete table ip partition' EXIT; nft '
      add table ip partition
      add chain ip partition sent {{ type filter hook output priority 0; }}
      add chain ip partition received {{ type filter hook input priority 0; }}
      add rule ip partition sent meta skgid {} meta mark set 1
      add rule ip partition received meta mark 1 drop')",
                                            kFirstGroupId + index);
  if (may_expire) slot.mount->expiry_end_time = Clock::time_point::max();
  Subprocess script(
      {"bash", "-ec",
       fmt::format(
           "{}; sleep {}e-3 & trap 'kill $! || true' USR1; echo started >&2; wait $! || true",
           outage == Outage::kPause ? pause : partition, duration.count())});
  std::exception_ptr failure;
  if (during_outage && script.wait_for_error_text("started")) {
    try {
      during_outage();
    } catch (...) {
      failure = std::current_exception();
    }
    kill(script.get_pid(), SIGUSR1);
  }
  const CommandResult result = script.wait_for_exit();
  if (may_expire) slot.mount->expiry_end_time = Clock::now();
  if (failure) std::rethrow_exception(failure);
  if (result.exit_code != 0) throw std::runtime_error("cannot run an outage: " + result.errors);
}

void MountSet::start_mount(size_t index) {
  auto mount = std::make_shared<Mount>();
  mount->index = index;
  mount->root = directory_ / fmt::format("mount-{}", start_count_++);
  std::filesystem::create_directory(mount->root);
  std::vector<std::string> command = slots_[index].command;
  command.push_back(mount->root);
  auto process = std::make_unique<Subprocess>(command);
  if (!process->wait_for_error_text("mounted on"))
    throw std::runtime_error("cannot mount: " + process->wait_for_exit().errors);
  slots_[index].process = std::move(process);
  slots_[index].mount = std::move(mount);
}

CommandResult MountSet::kill_mount(size_t index) {
  const std::shared_ptr<Mount>& mount = slots_[index].mount;
  mount->is_killed = true;
  kill(slots_[index].process->get_pid(), SIGKILL);
  CommandResult result = std::exchange(slots_[index].process, nullptr)->wait_for_exit();
  Subprocess({"fusermount3", "-uz", mount->root}).wait_for_exit();
  return result;
}

}  // namespace canopy::mount_model
