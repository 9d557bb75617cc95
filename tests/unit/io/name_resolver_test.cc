#include "io/name_resolver.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>

namespace canopy {
namespace {

// RLIMIT_NPROC counts the threads of a user, and does not apply to root.
[[noreturn]] void resolve_name_near_thread_limit() {
  alarm(120);
  const auto thread_count =
      std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  rlimit limit{static_cast<rlim_t>(thread_count) + 2, 1000};
  if (setuid(2'000'000'000 + getpid()) != 0 || setrlimit(RLIMIT_NPROC, &limit) != 0) _exit(2);
  asio::io_context io;
  NameResolver resolver(io, [](const std::string&) { return std::vector<std::string>{"::1"}; });
  const auto exit_with_result = [](const std::error_code& error, const auto& addresses) {
    _exit(!error && addresses.size() == 1 ? 0 : 3);
  };
  try {
    resolver.resolve_name("host", [](const auto&, const auto&) { _exit(4); });
    _exit(5);
  } catch (const std::system_error&) {
    limit.rlim_cur = limit.rlim_max;
    if (setrlimit(RLIMIT_NPROC, &limit) != 0) _exit(2);
  }
  resolver.resolve_name("host", exit_with_result);
  const auto work_guard = asio::make_work_guard(io);
  io.run();
  _exit(6);
}

TEST(NameResolverTest, FailsAtTheThreadLimitAndRecovers) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(resolve_name_near_thread_limit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace canopy
