// A prefetched lookup must answer only the system call that has fetched it.
#include <sys/syscall.h>

#include <future>

#include "cluster/mount_fixture.h"
#include "io/files.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

using MountPrefetchBindingTest = MountTest;

// The first call ends before the lookup of its last name. The second, identical call starts in
// "job/a", but its descriptor refers to "job" again when the mount reads it.
TEST_F(MountPrefetchBindingTest, ReplacedDescriptorDoesNotRevealAnEarlierLookup) {
  run_script(first, "mkdir -p job/a");
  const FileDescriptor job = open_file(first / "job", O_PATH);
  const FileDescriptor inner = open_file(first / "job/a", O_PATH);
  const FileDescriptor start = open_file(first / "job", O_PATH);
  std::promise<pid_t> first_call_end;
  std::promise<void> second_call_start;
  auto error = std::async(std::launch::async, [&] {
    const auto create_file = [&] {
      return get_errno(static_cast<int>(
          syscall(SYS_openat, start.get(), "a/a/", O_CREAT | O_WRONLY, 0666, 0L, 0L)));
    };
    EXPECT_EQ(create_file(), EISDIR);
    first_call_end.set_value(gettid());
    second_call_start.get_future().wait();
    return create_file();
  });
  const std::string system_call_path =
      fmt::format("/proc/self/task/{}/syscall", first_call_end.get_future().get());
  run_script(second, "mkdir job/a/a");
  check_system_call(dup2(inner.get(), start.get()), "dup2");
  signal_mount(first, SIGSTOP);
  second_call_start.set_value();
  EXPECT_TRUE(wait_until([&] {
    return read_small_file(system_call_path).starts_with(fmt::format("{} ", SYS_openat));
  }));
  check_system_call(dup2(job.get(), start.get()), "dup2");
  signal_mount(first, SIGCONT);
  const int second_error = error.get();
  ASSERT_THAT(second_error, testing::AnyOf(EISDIR, ENOENT));
  EXPECT_KNOWN_BUG(EXPECT_EQ(second_error, EISDIR));
}

}  // namespace
}  // namespace canopy
