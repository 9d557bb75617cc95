// A close removes exactly its own locks.
#include <sys/file.h>
#include <sys/wait.h>

#include <thread>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

using namespace std::chrono_literals;

int lock_file(const FileDescriptor& file, int command) {
  const struct flock lock { F_WRLCK, SEEK_SET };
  return get_errno(fcntl(file.get(), command, &lock));
}

class MountCloseTest : public MountTest {
 protected:
  // Threads repeat open, `try_lock` and close, so the kernel reuses the lock owners of descriptions
  // whose release is pending. Returns how often a lock was granted while another was held.
  int count_overlapping_locks(const std::function<int(const FileDescriptor&)>& try_lock) const {
    write_text(first / "lock", "");
    std::atomic<int> grant_count = 0;
    std::atomic<int> holder_count = 0;
    std::atomic<int> overlap_count = 0;
    std::vector<std::jthread> threads(8);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        while (grant_count < 150) {
          const FileDescriptor file = open_file(first / "lock", O_RDWR);
          const int error = try_lock(file);
          if (error == EAGAIN) continue;
          ASSERT_EQ(error, 0);
          ++grant_count;
          overlap_count += holder_count++ > 0;
          std::this_thread::sleep_for(20ms);
          --holder_count;
        }
      });
    }
    threads.clear();
    return overlap_count;
  }

  void signal_servers(int signal) const {
    for (const char* server : {"server-0", "server-1", "server-2"}) send_signal(server, signal);
  }
};

TEST_F(MountCloseTest, ReleaseKeepsFlockOfNextDescription) {
  EXPECT_EQ(count_overlapping_locks([](const FileDescriptor& file) {
              return get_errno(flock(file.get(), LOCK_EX | LOCK_NB));
            }),
            0);
}

TEST_F(MountCloseTest, ReleaseKeepsOfdLockOfNextDescription) {
  EXPECT_EQ(count_overlapping_locks(
                [](const FileDescriptor& file) { return lock_file(file, F_OFD_SETLK); }),
            0);
}

TEST_F(MountCloseTest, ProcessThatIsKilledDuringOutageLosesItsLock) {
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT | O_APPEND);
  const pid_t child = check_system_call(fork(), "fork");
  if (child == 0) {
    if (lock_file(file, F_SETLK) == 0 && write(file.get(), "x", 1) == 1) raise(SIGSTOP);
    _exit(1);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, WUNTRACED), child);
  ASSERT_TRUE(WIFSTOPPED(status));
  signal_servers(SIGSTOP);
  kill(child, SIGKILL);
  std::this_thread::sleep_for(300ms);  // Several times kInterruptPollInterval.
  signal_servers(SIGCONT);
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(lock_file(open_file(second / "log", O_WRONLY), F_SETLK), 0);
}

}  // namespace
}  // namespace canopy
