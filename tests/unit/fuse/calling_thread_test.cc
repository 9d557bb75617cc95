#include "fuse/kernel/calling_thread.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>

namespace canopy::fuse {
namespace {

TEST(CallingThreadTest, DoesNotWaitForAThreadThatNeverSleeps) {
  std::atomic<pid_t> thread = 0;
  const std::jthread spinner([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) thread = thread == 0 ? gettid() : thread.load();
  });
  while (thread == 0) std::this_thread::yield();
  FileDescriptor proc_file;
  EXPECT_EQ(read_system_call(thread, proc_file), std::nullopt);
}

TEST(CallingThreadTest, ThreadHasLeftACallOnceItSleepsInAnotherOrHasEnded) {
  std::array<int, 2> ends{};
  check_system_call(pipe(ends.data()), "pipe");
  const FileDescriptor reader(ends[0]);
  FileDescriptor writer(ends[1]);
  std::atomic<pid_t> thread = 0;
  std::jthread sleeper([&] {
    char byte = 0;
    thread = gettid();
    EXPECT_EQ(read(reader.get(), &byte, 1), 0);
  });
  while (thread == 0 || !has_left_system_call(thread, SYS_renameat2)) std::this_thread::yield();
  EXPECT_FALSE(has_left_system_call(thread, std::nullopt));
  writer = {};
  sleeper.join();
  while (!has_left_system_call(thread, std::nullopt)) std::this_thread::yield();
}

}  // namespace
}  // namespace canopy::fuse
