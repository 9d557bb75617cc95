// Compares the sequential model with the running Linux kernel.
#include <linux/capability.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#include "bench/checker/checker.h"
#include "unit/bench/kernel_file_system.h"
#include "unit/bench/privilege_cases.h"
#include "unit/bench/random_requests.h"
#include "unit/bench/temporary_directory.h"

namespace canopy::checker {
namespace {

constexpr uint64_t kSeedCount = 100;
constexpr int64_t kCallCount = 1000;
constexpr uint32_t kUid = 101;
constexpr uint32_t kGid = 201;

bool run_in_child_process(const std::function<bool()>& function) {
  const pid_t child = fork();
  if (child == 0) _exit(function() ? 0 : 1);
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0;
}

// Makes the process kUid:kGid, with all capabilities, in a new user namespace.
bool enter_user_namespace() {
  const std::string uid_map = fmt::format("{} {} 1", kUid, geteuid());
  const std::string gid_map = fmt::format("{} {} 1", kGid, getegid());
  const auto write_setting = [](const std::string& name, const std::string& value) {
    return (std::ofstream("/proc/self/" + name) << value << std::flush).good();
  };
  return unshare(CLONE_NEWUSER) == 0 && write_setting("uid_map", uid_map) &&
         write_setting("setgroups", "deny") && write_setting("gid_map", gid_map);
}

bool drop_capabilities() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  return syscall(SYS_capset, &header, capabilities.data()) == 0;
}

bool is_protected(const std::string& kind) {
  return std::ifstream("/proc/sys/fs/protected_" + kind).get() != '0';
}

bool compare_random_calls(KernelFileSystem& kernel, uint64_t seed,
                          const std::vector<Credentials>& users) {
  RandomRequests requests(seed, users);
  std::vector<Call> history;
  chmod("/", 0777);
  for (int64_t time = 0; time < kCallCount; ++time) {
    Request request = requests.draw_request();
    request.flags &= ~kWithAttributes;
    if (const std::optional<Response> response = kernel.execute_request(request)) {
      requests.record_response(request, *response);
      history.push_back({request, *response, time, time});
    }
  }
  const CheckResult result = check_history(history, {users[0].uid, users[0].gid, 0777});
  std::cerr << result.explanation;
  return result.verdict == Verdict::kLinearizable && history.size() > kCallCount / 2;
}

using ModelKernelTest = TemporaryDirectoryTest;

TEST_F(ModelKernelTest, AgreesForSeveralUsersAndTheSuperuser) {
  if (setxattr(get_directory().c_str(), "trusted.probe", "", 0, 0) != 0 ||
      !is_protected("hardlinks") || is_protected("symlinks") || is_protected("regular")) {
    GTEST_SKIP() << "requires CAP_SYS_ADMIN, and of fs.protected_* only protected_hardlinks";
  }
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const std::filesystem::path root = get_directory() / std::to_string(seed);
    std::filesystem::create_directory(root);
    const auto compare = [&] {
      KernelFileSystem kernel(root);
      return compare_random_calls(kernel, seed, RandomRequests::list_default_users());
    };
    ASSERT_TRUE(run_in_child_process(compare)) << "seed " << seed;
  }
}

TEST_F(ModelKernelTest, AgreesOnRemovalOfSetIdBitsAndCapabilities) {
  if (setxattr(get_directory().c_str(), "trusted.probe", "", 0, 0) != 0) {
    GTEST_SKIP() << "requires CAP_SYS_ADMIN";
  }
  const std::filesystem::path root = get_directory() / "root";
  std::filesystem::create_directory(root);
  EXPECT_TRUE(run_in_child_process([&] {
    KernelFileSystem kernel(root);
    chmod("/", 0755);
    std::vector<Call> history;
    for (const Request& request : list_privilege_requests()) {
      const auto time = static_cast<int64_t>(history.size());
      history.push_back({request, kernel.execute_request(request).value(), time, time});
    }
    const CheckResult result = check_history(history);
    std::cerr << result.explanation;
    return result.verdict == Verdict::kLinearizable;
  }));
}

TEST_F(ModelKernelTest, AgreesForOneUnprivilegedUser) {
  if (setxattr(get_directory().c_str(), "user.probe", "", 0, 0) != 0 ||
      !run_in_child_process(enter_user_namespace)) {
    GTEST_SKIP() << "requires user namespaces and user xattrs";
  }
  const std::filesystem::path root = get_directory() / "root";
  // The owner may have removed its own permissions; capabilities override that.
  const auto remove_root = [&] { return enter_user_namespace() && remove_all(root) > 0; };
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    std::filesystem::create_directory(root);
    const auto compare = [&] {
      if (!enter_user_namespace()) return false;
      KernelFileSystem kernel(root);
      return drop_capabilities() && compare_random_calls(kernel, seed, {{kUid, kGid}});
    };
    EXPECT_TRUE(run_in_child_process(compare)) << "seed " << seed;
    EXPECT_TRUE(run_in_child_process(remove_root));
  }
}

}  // namespace
}  // namespace canopy::checker
