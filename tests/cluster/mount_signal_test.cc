// Signals that do not terminate their process, while its call waits for an outage to end.
#include <sys/file.h>
#include <sys/wait.h>

#include <thread>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

using namespace std::chrono_literals;

using MountSignalTest = MountTest;

TEST_F(MountSignalTest, StoppedAndContinuedMkdirKeepsWaiting) {
  stop_cluster();
  Subprocess process({"env", "LC_ALL=C", "mkdir", first / "directory"});
  std::ignore = wait_until([&] {
    for (const int signal : {SIGSTOP, SIGCONT}) {
      check_system_call(kill(process.get_pid(), signal), "kill");
      std::this_thread::sleep_for(50ms);
    }
    siginfo_t status{};
    check_system_call(waitid(P_PID, process.get_pid(), &status, WEXITED | WNOHANG | WNOWAIT),
                      "waitid");
    return status.si_pid != 0;
  });
  start_cluster(server_count);
  const CommandResult result = process.wait_for_exit();
  EXPECT_KNOWN_BUG(EXPECT_THAT(result, testing::Not(fails_with(1, "Interrupted system call"))));
}

TEST_F(MountSignalTest, SignalEndsLockWaitDuringOutage) {
  const FileDescriptor holder = open_file(second / "file", O_RDONLY | O_CREAT);
  const FileDescriptor contender = open_file(first / "file", O_RDONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  stop_cluster();
  struct sigaction action {};  // Without SA_RESTART.
  action.sa_handler = [](int /*signal*/) {};
  struct sigaction previous_action {};
  ASSERT_EQ(sigaction(SIGUSR1, &action, &previous_action), 0);
  std::atomic<int> error = -1;
  std::jthread waiter([&] { error = get_errno(flock(contender.get(), LOCK_EX)); });
  const auto interrupt_waiter = [&] {
    pthread_kill(waiter.native_handle(), SIGUSR1);
    return error != -1;
  };
  for (int count = 0; count < 30 && !interrupt_waiter(); ++count)
    std::this_thread::sleep_for(100ms);
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, EINTR));
  start_cluster(server_count);
  EXPECT_TRUE(wait_until(interrupt_waiter));
  waiter.join();
  EXPECT_EQ(error, EINTR);
  EXPECT_EQ(sigaction(SIGUSR1, &previous_action, nullptr), 0);
}

}  // namespace
}  // namespace canopy
