#include "fuse/kernel_timeouts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <fstream>
#include <future>
#include <thread>

#include "io/files.h"
#include "support/known_bug.h"
#include "support/temporary_directory.h"

namespace canopy::fuse {
namespace {

// Sleeps in state D until `fifo` has a writer.
void spawn_with_input(const std::filesystem::path& fifo) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, fifo.c_str(), O_RDONLY, 0);
  std::string program = "/bin/true";
  const std::array<char*, 2> arguments{program.data(), nullptr};
  pid_t child = 0;
  EXPECT_EQ(posix_spawn(&child, program.c_str(), &actions, nullptr, arguments.data(), environ), 0);
  posix_spawn_file_actions_destroy(&actions);
  waitpid(child, nullptr, 0);
}

TEST(KernelTimeoutsTest, ThreadThatIsBlockedOutsideFuseHasProcessedItsReply) {
  if (std::ifstream("/proc/self/stack").get() == EOF) GTEST_SKIP() << "cannot read kernel stacks";
  const TemporaryDirectory directory;
  const auto fifo = directory.get_path() / "fifo";
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  std::promise<pid_t> started;
  const std::jthread spawner([&] {
    started.set_value(gettid());
    spawn_with_input(fifo);
  });
  const pid_t thread = started.get_future().get();
  const auto is_uninterruptible = [&] {
    return read_small_file(fmt::format("/proc/{}/stat", thread)).find(") D ") != std::string::npos;
  };
  bool has_processed_reply = false;
  for (int attempt = 0; attempt < 3000 && !has_processed_reply; ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    has_processed_reply = is_uninterruptible() && !read_active_thread_ticks(thread);
  }
  setfsuid(65534);  // Makes the stack unreadable.
  EXPECT_KNOWN_BUG(EXPECT_EQ(read_active_thread_ticks(thread), std::nullopt));
  setfsuid(0);
  open_file(fifo, O_WRONLY);
  EXPECT_TRUE(has_processed_reply);
  EXPECT_NE(read_active_thread_ticks(gettid()), std::nullopt);
}

}  // namespace
}  // namespace canopy::fuse
