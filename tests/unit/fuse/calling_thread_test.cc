#include "fuse/kernel/calling_thread.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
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

TEST(CallingThreadTest, WaitsForAThreadThatIsRunnableWithoutCpuTime) {
  std::array<int, 2> ends{};
  check_system_call(pipe(ends.data()), "pipe");
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  const std::string bytes(check_system_call(fcntl(ends[0], F_GETPIPE_SZ), "F_GETPIPE_SZ") + 1, 'a');
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  const auto bind_to_core = [&] { EXPECT_EQ(sched_setaffinity(0, sizeof core, &core), 0); };
  const sched_param parameters{};
  std::atomic<pid_t> thread = 0;
  std::atomic<bool> may_sleep = false;
  std::atomic<bool> is_started = false;
  const std::jthread preempted([&] {
    bind_to_core();
    thread = gettid();
    while (!may_sleep) std::this_thread::yield();
    EXPECT_EQ(write(writer.get(), bytes.data(), bytes.size()), std::ssize(bytes));
  });
  const std::jthread competitor([&] {
    bind_to_core();
    while (thread == 0) std::this_thread::yield();
    EXPECT_EQ(sched_setscheduler(thread, SCHED_IDLE, &parameters), 0);
    is_started = true;
    // Several times kMaxAttemptCount polls.
    const auto end_time = std::chrono::steady_clock::now() + std::chrono::milliseconds(200);
    while (std::chrono::steady_clock::now() < end_time) {
    }
    may_sleep = true;
    sched_setscheduler(thread, SCHED_OTHER, &parameters);  // If permitted, this shortens the test.
  });
  while (!is_started) std::this_thread::yield();
  EXPECT_EQ(read_write_call(thread).value_or(WriteCall{}).size, bytes.size());
  char byte = 0;
  for (size_t count = 0; count < bytes.size(); ++count) ASSERT_EQ(read(reader.get(), &byte, 1), 1);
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
