// Signals that do not terminate their process, while its call waits for an outage to end.
#include <sys/file.h>
#include <sys/wait.h>

#include <list>
#include <thread>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

using namespace std::chrono_literals;

int set_range_lock(const FileDescriptor& file, int16_t type, off_t offset, off_t size) {
  struct flock lock {
    .l_type = type, .l_start = offset, .l_len = size
  };
  return fcntl(file.get(), F_OFD_SETLKW, &lock);
}

// The type of another description's lock on the byte at `offset`.
int find_lock_type(const FileDescriptor& file, off_t offset) {
  struct flock lock {
    .l_type = F_WRLCK, .l_start = offset, .l_len = 1
  };
  check_system_call(fcntl(file.get(), F_OFD_GETLK, &lock), "F_OFD_GETLK");
  return lock.l_type;
}

bool has_exited(const Subprocess& process) {
  siginfo_t child{};
  check_system_call(waitid(P_PID, process.get_pid(), &child, WEXITED | WNOHANG | WNOWAIT),
                    "waitid");
  return child.si_pid != 0;
}

class MountSignalTest : public MountTest {
 protected:
  CommandResult run_signalled_mkdir_during_outage(const std::filesystem::path& mount_point) {
    stop_cluster();
    Subprocess process({"python3", "-c", R"(
import os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
print("started", file=sys.stderr, flush=True)
try:
    os.mkdir(sys.argv[1])
finally:  # The interpreter's exit removes the handler.
    signal.setitimer(signal.ITIMER_REAL, 0))",
                        mount_point / "directory"});
    EXPECT_TRUE(process.wait_for_error_text("started"));
    std::this_thread::sleep_for(7s);
    start_cluster(server_count);
    return process.wait_for_exit();
  }

  // Returns whether signals end a flock with `operation` within an outage of `timeout`.
  bool interrupt_flock_during_outage(const FileDescriptor& file, std::chrono::seconds timeout,
                                     int operation = LOCK_EX) {
    return interrupt_call_during_outage([&] { return flock(file.get(), operation); }, timeout,
                                        operation == LOCK_UN ? 0 : EINTR);
  }

  bool interrupt_call_during_outage(const std::function<int()>& call, std::chrono::seconds timeout,
                                    int expected_error = EINTR) {
    stop_cluster();
    struct sigaction action {};  // Without SA_RESTART.
    action.sa_handler = [](int /*signal*/) {};
    struct sigaction previous_action {};
    check_system_call(sigaction(SIGUSR1, &action, &previous_action), "sigaction");
    std::atomic<int> error = -1;
    std::jthread waiter([&] { error = get_errno(call()); });
    const auto interrupt_waiter = [&] {
      pthread_kill(waiter.native_handle(), SIGUSR1);
      return error != -1;
    };
    for (auto waited = 0ms; waited < timeout && !interrupt_waiter(); waited += 100ms)
      std::this_thread::sleep_for(100ms);
    const bool is_interrupted = error == EINTR;
    start_cluster(server_count);
    EXPECT_TRUE(wait_until(interrupt_waiter));
    waiter.join();
    EXPECT_EQ(error, expected_error);
    check_system_call(sigaction(SIGUSR1, &previous_action, nullptr), "sigaction");
    return is_interrupted;
  }
};

TEST_F(MountSignalTest, StoppedAndContinuedMkdirKeepsWaiting) {
  stop_cluster();
  Subprocess process({"env", "LC_ALL=C", "mkdir", first / "directory"});
  for (int count = 0; count < 70; ++count) {
    for (const int signal : {SIGSTOP, SIGCONT}) {
      check_system_call(kill(process.get_pid(), signal), "kill");
      std::this_thread::sleep_for(50ms);
    }
  }
  start_cluster(server_count);
  EXPECT_EQ(process.wait_for_exit().exit_code, 0);
}

TEST_F(MountSignalTest, HandledSignalsFailNoWaitingCall) {
  std::filesystem::create_directory(first / "directory");
  write_text(first / "directory/file", "text");
  std::list<Subprocess> processes;
  stop_cluster();
  for (const char* call : {"os.stat(file)", "os.listdir(directory)", "os.listxattr(file)",
                           "os.chmod(file, 0o600)", "os.link(file, directory + '/link')"}) {
    processes.emplace_back(Arguments{"python3", "-c", R"(
import os, signal, sys
for name in "CHLD", "ALRM", "HUP", "INT", "QUIT", "TERM":
    signal.signal(signal.Signals["SIG" + name], lambda *_: None)
directory, file = sys.argv[1], sys.argv[1] + "/file"
print("started", file=sys.stderr, flush=True)
eval(sys.argv[2]))",
                                     first / "directory", call});
    ASSERT_TRUE(processes.back().wait_for_error_text("started"));
  }
  for (const int signal : {SIGCHLD, SIGALRM, SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    std::this_thread::sleep_for(1s);
    for (const Subprocess& process : processes)
      check_system_call(kill(process.get_pid(), signal), "kill");
  }
  std::this_thread::sleep_for(500ms);  // Several times kInterruptPollInterval.
  start_cluster(server_count);
  for (Subprocess& process : processes) {
    const CommandResult result = process.wait_for_exit();
    EXPECT_EQ(result.exit_code, 0) << result;
  }
}

// While a signal is pending, the kernel does not convert a second one to SIGKILL.
TEST_F(MountSignalTest, FatalSignalEndsWaitAfterHandledOne) {
  stop_cluster();
  Subprocess process({"python3", "-c", R"(
import os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
print("started", file=sys.stderr, flush=True)
os.mkdir(sys.argv[1]))",
                      first / "directory"});
  ASSERT_TRUE(process.wait_for_error_text("started"));
  std::this_thread::sleep_for(500ms);
  check_system_call(kill(process.get_pid(), SIGUSR1), "kill");
  EXPECT_TRUE(wait_until([&] { return has_exited(process); }));
  start_cluster(server_count);
  EXPECT_EQ(process.wait_for_exit().exit_code, 128 + SIGUSR1);
}

TEST_F(MountSignalTest, HandledSignalDoesNotFailWaitingMkdir) {
  if (geteuid() != 0) GTEST_SKIP() << "the mount must be able to trace its caller";
  EXPECT_EQ(run_signalled_mkdir_during_outage(first).exit_code, 0);
}

TEST_F(MountSignalTest, HandledSignalDoesNotFailUntraceableMkdir) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const CommandResult result = run_signalled_mkdir_during_outage(
      add_mount("untraced", {}, {"setpriv", "--bounding-set", "-sys_ptrace"}));
  EXPECT_THAT(result, testing::Not(fails_with(1, "InterruptedError")));
}

TEST_F(MountSignalTest, CoreDumpingSignalEndsWaitingMkdir) {
  stop_cluster();
  Subprocess process({"python3", "-c", R"(
import os, resource, signal, sys, threading
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
threading.Timer(0.5, signal.pthread_kill, (threading.get_ident(), signal.SIGABRT)).start()
os.mkdir(sys.argv[1]))",
                      first / "directory"});
  EXPECT_TRUE(wait_until([&] { return has_exited(process); }));
  start_cluster(server_count);
  EXPECT_EQ(process.wait_for_exit().exit_code, 128 + SIGABRT);
}

TEST_F(MountSignalTest, SignalEndsLockWaitDuringOutage) {
  const FileDescriptor holder = open_file(second / "file", O_RDONLY | O_CREAT);
  const FileDescriptor contender = open_file(first / "file", O_RDONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  EXPECT_TRUE(interrupt_flock_during_outage(contender, 3s));
}

TEST_F(MountSignalTest, InterruptedLockIsNotHeldAfterOutage) {
  const FileDescriptor other = open_file(second / "file", O_RDONLY | O_CREAT);
  const FileDescriptor contender = open_file(first / "file", O_RDONLY);
  ASSERT_TRUE(interrupt_flock_during_outage(contender, 60s));
  // This follows the interrupted request, which is granted.
  struct flock probe {
    .l_type = F_WRLCK
  };
  ASSERT_EQ(fcntl(contender.get(), F_GETLK, &probe), 0);
  EXPECT_EQ(get_errno(flock(other.get(), LOCK_EX | LOCK_NB)), 0);
}

TEST_F(MountSignalTest, InterruptedLockInSealedTreeIsNotHeldAfterOutage) {
  std::filesystem::create_directory(first / "tree");
  check_canopy({"fs", "create", "/tree/file"});
  check_canopy({"subtree", "seal", "/tree"});
  for (int count = 0; count < 10; ++count) {  // Fills the mount's cache of the sealed tree.
    read_attributes(first / "tree/file");
    std::this_thread::sleep_for(100ms);
  }
  const FileDescriptor contender = open_file(first / "tree/file", O_RDONLY);
  ASSERT_TRUE(interrupt_flock_during_outage(contender, 60s));
  std::this_thread::sleep_for(2s);  // For the grant of the interrupted request.
  const FileDescriptor other = open_file(second / "tree/file", O_RDONLY);
  EXPECT_TRUE(wait_until([&] { return flock(other.get(), LOCK_EX | LOCK_NB) == 0; }));
}

TEST_F(MountSignalTest, SignalEndsLockConversionDuringOutage) {
  const FileDescriptor holder = open_file(second / "file", O_RDONLY | O_CREAT);
  const FileDescriptor contender = open_file(first / "file", O_RDONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_SH), 0);
  ASSERT_EQ(flock(contender.get(), LOCK_SH), 0);
  EXPECT_TRUE(interrupt_flock_during_outage(contender, 3s));
  // As on Linux, the interrupted conversion has removed the shared lock.
  EXPECT_TRUE(wait_until([&] { return flock(holder.get(), LOCK_EX | LOCK_NB) == 0; }));
}

TEST_F(MountSignalTest, InterruptedUpgradeRestoresTheFormerRanges) {
  const FileDescriptor other = open_file(second / "file", O_RDWR | O_CREAT);
  const FileDescriptor file = open_file(first / "file", O_RDWR);
  ASSERT_EQ(set_range_lock(file, F_RDLCK, 1, 1), 0);
  ASSERT_EQ(set_range_lock(file, F_WRLCK, 3, 1), 0);
  ASSERT_TRUE(
      interrupt_call_during_outage([&] { return set_range_lock(file, F_WRLCK, 0, 5); }, 60s));
  find_lock_type(file, 0);  // This follows the interrupted request, which is granted, and its undo.
  std::vector<int> types(5);
  for (size_t offset = 0; offset < types.size(); ++offset)
    types[offset] = find_lock_type(other, offset);
  EXPECT_THAT(types, testing::ElementsAre(F_UNLCK, F_RDLCK, F_UNLCK, F_WRLCK, F_UNLCK));
}

// A granted downgrade cannot be undone.
TEST_F(MountSignalTest, SignalEndsPartialDowngradeDuringOutage) {
  const FileDescriptor holder = open_file(second / "file", O_RDWR | O_CREAT);
  const FileDescriptor file = open_file(first / "file", O_RDWR);
  ASSERT_EQ(set_range_lock(file, F_WRLCK, 0, 1), 0);
  ASSERT_EQ(set_range_lock(holder, F_WRLCK, 1, 1), 0);
  const bool is_interrupted =
      interrupt_call_during_outage([&] { return set_range_lock(file, F_RDLCK, 0, 2); }, 3s);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_interrupted));
}

TEST_F(MountSignalTest, SignalDoesNotEndUnlockDuringOutage) {
  const FileDescriptor file = open_file(first / "file", O_RDONLY | O_CREAT);
  EXPECT_FALSE(interrupt_flock_during_outage(file, 3s, LOCK_UN));
}

}  // namespace
}  // namespace canopy
