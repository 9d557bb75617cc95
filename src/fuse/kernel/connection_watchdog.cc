#include "fuse/kernel/connection_watchdog.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <csignal>

namespace canopy::fuse {
namespace {

constexpr const char* kFusectlPath = "/sys/fs/fuse/connections";

// Containers rarely mount fusectl, so root uses a detached mount of it.
FileDescriptor open_fusectl() {
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (context.is_open() && fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0)
    return FileDescriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  return FileDescriptor(open(kFusectlPath, O_PATH | O_CLOEXEC));
}

}  // namespace

ConnectionWatchdog::ConnectionWatchdog(dev_t device) {
  const std::string name = fmt::format("{}/abort", minor(device));
  abort_file_ = FileDescriptor(openat(open_fusectl().get(), name.c_str(), O_WRONLY | O_CLOEXEC));
  if (!abort_file_.is_open()) {
    spdlog::warn("cannot open {}/{}; after a crash of this mount, calls can block until umount -f",
                 kFusectlPath, name);
    return;
  }
  const pid_t parent = getpid();
  child_ = check_system_call(fork(), "fork");
  if (child_ == 0) run_child(parent);
}

ConnectionWatchdog::~ConnectionWatchdog() {
  if (child_ == 0) return;
  kill(child_, SIGKILL);
  waitpid(child_, nullptr, 0);
}

void ConnectionWatchdog::abort_connection() const {
  std::ignore = write(abort_file_.get(), "1", 1);
}

// The parent has several threads, so this makes only system calls.
void ConnectionWatchdog::run_child(pid_t parent) const {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  close_range(0, abort_file_.get() - 1, 0);
  close_range(abort_file_.get() + 1, UINT_MAX, 0);
  std::ignore = chdir("/");
  setsid();  // A SIGKILL to the parent's process group must not end the child.
  prctl(PR_SET_NAME, "canopy-watchdog");
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  siginfo_t signal{};
  while (getppid() == parent &&
         (sigwaitinfo(&signals, &signal) != SIGUSR1 || signal.si_pid != parent)) {
  }
  abort_connection();
  _exit(0);
}

}  // namespace canopy::fuse
