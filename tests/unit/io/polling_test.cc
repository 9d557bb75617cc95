// When threads busy-poll, and that polling delays and loses nothing.
#include <gtest/gtest.h>

#include <thread>

#include "io/event_loop.h"
#include "runtime/poll_policy.h"
#include "support/fake_host.h"

namespace canopy {
namespace {

constexpr Nanoseconds kShortNs = PollPolicy::kMaxPollNs / 4;
constexpr Nanoseconds kLongNs = PollPolicy::kMaxPollNs * 2;

// Returns whether `policy` polls during a request, and after it.
std::pair<bool, bool> run_request(PollPolicy& policy, Nanoseconds& now_ns, Nanoseconds pause_ns,
                                  Nanoseconds duration_ns) {
  policy.record_request(now_ns += pause_ns);
  const bool polls_during_request = policy.get_deadline_ns() > now_ns;
  policy.record_completion(now_ns += duration_ns);
  return {polls_during_request, policy.get_deadline_ns() > now_ns};
}

TEST(PollPolicyTest, PollsOnlyForEventsThatWereImminentLastTime) {
  PollPolicy policy;
  Nanoseconds now_ns = kSecond;
  EXPECT_EQ(policy.get_deadline_ns(), 0);
  EXPECT_EQ(run_request(policy, now_ns, kLongNs, kShortNs), std::pair(true, false));
  EXPECT_EQ(run_request(policy, now_ns, kShortNs, kShortNs), std::pair(true, true));
  EXPECT_EQ(run_request(policy, now_ns, kLongNs, kLongNs), std::pair(true, false));
  EXPECT_EQ(run_request(policy, now_ns, kShortNs, kLongNs), std::pair(false, false));
  EXPECT_EQ(run_request(policy, now_ns, kShortNs, kShortNs), std::pair(false, false));
  EXPECT_EQ(run_request(policy, now_ns, kShortNs, kShortNs), std::pair(true, true));
}

TEST(IdleCoreMonitorTest, RequiresHalfOfTheCoresToBeIdle) {
  const FakeHost host(1);
  if (!host.can_be_idle()) GTEST_SKIP() << "needs two cores";
  const uint32_t core_count = read_available_core_count(host.get_path());
  IdleCoreMonitor monitor(host.get_path());
  host.set_runnable_count(core_count / 2);
  EXPECT_TRUE(monitor.has_idle_cores(kSecond));
  host.set_runnable_count(core_count / 2 + 1);
  EXPECT_FALSE(monitor.has_idle_cores(kSecond + kMillisecond));
}

TEST(IdleCoreMonitorTest, SpareCoresAreATenthOfAll) {
  const FakeHost host(1);
  if (!host.can_be_idle()) GTEST_SKIP() << "needs two cores";
  const uint32_t core_count = read_available_core_count(host.get_path());
  IdleCoreMonitor monitor(host.get_path());
  host.set_runnable_count(core_count * 9 / 10);
  EXPECT_TRUE(monitor.has_spare_cores(kSecond));
  host.set_runnable_count(core_count * 9 / 10 + 1);
  EXPECT_FALSE(monitor.has_spare_cores(2 * kSecond));
}

TEST(IdleCoreMonitorTest, DoesNotPollIfTheLoadIsHighOrUnknown) {
  const FakeHost host(1);
  for (const char* text : {"0.1 0.2 0.3 100000/100000 5\n", "0.00 0.00 0.00 0/0 0\n", "", "x/y"}) {
    host.write_file("proc/loadavg", text);
    const auto fail_test = [&] {
      ADD_FAILURE() << text;
      return true;
    };
    EXPECT_FALSE(IdleCoreMonitor(host.get_path()).poll_until(fail_test, kNoDeadline));
  }
  remove(host.get_path() / "proc/loadavg");
  EXPECT_FALSE(IdleCoreMonitor(host.get_path()).has_idle_cores(kSecond));
}

TEST(IdleCoreMonitorTest, PollingEndsWhenTheHostBecomesBusy) {
  const FakeHost host(1);
  if (!host.can_be_idle()) GTEST_SKIP() << "needs two cores";
  int call_count = 0;
  const auto load_host = [&] {
    if (call_count++ == 0) host.set_runnable_count(100'000);
    return false;
  };
  EXPECT_FALSE(IdleCoreMonitor(host.get_path()).poll_until(load_host, kNoDeadline));
  EXPECT_GT(call_count, 0);
}

TEST(IdleCoreMonitorTest, CpuQuotaLimitsTheCores) {
  const FakeHost host(1);
  const uint32_t core_count = read_available_core_count(host.get_path());
  create_directories(host.get_path() / "sys/fs/cgroup/job");
  create_directories(host.get_path() / "sys/fs/cgroup/cpu,cpuacct");
  host.write_file("proc/self/cgroup", "3:cpu,cpuacct:/\n0::/job\n");
  host.write_file("sys/fs/cgroup/job/cpu.max", "max 100000\n");
  host.write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  host.write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(read_available_core_count(host.get_path()), core_count);
  host.write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "250000\n");
  EXPECT_EQ(read_available_core_count(host.get_path()), std::min(core_count, 2U));
  host.write_file("sys/fs/cgroup/job/cpu.max", "50000 100000\n");
  EXPECT_FALSE(IdleCoreMonitor(host.get_path()).has_idle_cores(kSecond));
}

struct PollingProcess : Process {
  void handle_message(const Peer& /*sender*/, std::string_view /*message*/) override {}
  void handle_disconnect(NodeId /*node*/, std::string_view /*cause*/) override {}
  Nanoseconds finish_turn() override { return get_deadline_ns(); }
  Nanoseconds get_poll_deadline_ns() const override { return kNoDeadline; }

  std::function<Nanoseconds()> get_deadline_ns = [] { return kNoDeadline; };
};

TEST(PollingLoopTest, RunsEachPostedTaskWhileTheLoadChanges) {
  const FakeHost host(1);
  EventLoop loop(host.get_path());
  PollingProcess process;
  std::atomic<int> run_count = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < 400; ++index) {
      if (index % 100 == 0) host.set_runnable_count(index % 200 == 0 ? 1 : 100'000);
      loop.post([&] {
        ++run_count;
        run_count.notify_one();
      });
      run_count.wait(index);
    }
    loop.stop();
  });
  loop.run(process);
  EXPECT_EQ(run_count, 400);
}

// The balancer would otherwise take a polling server for a saturated one.
TEST(PollingLoopTest, EndsAtTheDeadlineOfTheProcessAndCountsAsIdle) {
  const FakeHost host(1);
  EventLoop loop(host.get_path());
  PollingProcess process;
  int turn_count = 0;
  process.get_deadline_ns = [&] {
    ++turn_count;
    if (loop.get_idle_ns() > 0) loop.stop();
    return loop.get_clock().get_monotonic_ns() + 20 * kMillisecond;
  };
  loop.run(process);
  EXPECT_GE(turn_count, 2);
}

}  // namespace
}  // namespace canopy
