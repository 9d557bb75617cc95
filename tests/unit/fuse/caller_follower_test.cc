#include "fuse/caller_follower.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <sys/eventfd.h>

#include <future>
#include <random>
#include <set>

#include "io/cpu_affinity.h"

namespace canopy::fuse {
namespace {

// A thread of the test, with a queue in place of the device.
struct Worker {
  bool receive_request(CallerFollower& follower) {
    const fuse_in_header* request = follower.receive_request([&]() -> const fuse_in_header* {
      if (queue.empty()) return nullptr;
      header = queue.front();
      queue.pop_front();
      return &header;
    });
    if (request != nullptr) header = *request;
    return request != nullptr;
  }
  void begin_request(CallerFollower& follower, uint32_t opcode, pid_t caller) {
    header = make_header(opcode, caller);
    follower.begin_request(header);
  }
  static fuse_in_header make_header(uint32_t opcode, pid_t caller, uint64_t id = 0) {
    return {
        .len = sizeof header, .opcode = opcode, .unique = id, .pid = static_cast<uint32_t>(caller)};
  }

  std::deque<fuse_in_header> queue;
  fuse_in_header header{};
};

// The test's thread is both a worker and its caller. The watchdog can cancel it at any time.
class CallerFollowerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!CallerFollower::is_permitted()) GTEST_SKIP() << "needs CAP_SYS_NICE";
  }
  void TearDown() override { stop_following(); }

  void start_following() {
    do {
      stop_following();
      worker.begin_request(follower, FUSE_GETATTR, gettid());
      follow_caller();
    } while (sched_getscheduler(0) != SCHED_IDLE);
  }
  // Lasts for 100 ms.
  void start_competition() {
    for (uint32_t id = 1; id <= 40; ++id)
      follower.begin_request({.opcode = FUSE_GETATTR, .uid = id, .pid = id});
  }
  // Blocks while the wakeups are suspended.
  void expect_normal_state() {
    ASSERT_EQ(eventfd_write(device.get(), 1), 0);
    EXPECT_TRUE(waiter.wait_for_input());
    EXPECT_EQ(sched_getscheduler(0), normal_policy);
    EXPECT_EQ(get_core_count(), core_count);
  }

  const int normal_policy = sched_getscheduler(0);
  const uint32_t core_count = get_core_count();
  const FileDescriptor device{eventfd(0, EFD_CLOEXEC)};
  InputWaiter waiter{device.get()};
  CallerFollower follower{device.get(), waiter, /*slot_count=*/1, [] { return true; }};
  Worker worker;
};

TEST_F(CallerFollowerTest, WatchdogRestoresABlockedFollower) {
  start_following();
  expect_normal_state();
}

TEST_F(CallerFollowerTest, StopsForAnotherCaller) {
  start_following();
  worker.begin_request(follower, FUSE_READ, 1);
  EXPECT_EQ(sched_getscheduler(0), normal_policy);
  expect_normal_state();
}

TEST_F(CallerFollowerTest, StopsForARequestThatMayWait) {
  start_following();
  worker.begin_request(follower, FUSE_FSYNC, gettid());
  EXPECT_EQ(sched_getscheduler(0), normal_policy);
  expect_normal_state();
}

// The caller is runnable, so the follower pins itself and waits.
TEST_F(CallerFollowerTest, StopsWithoutANextRequest) {
  start_following();
  EXPECT_FALSE(worker.receive_request(follower));
  EXPECT_EQ(sched_getscheduler(0), normal_policy);
  EXPECT_EQ(get_core_count(), core_count);
  expect_normal_state();
}

TEST_F(CallerFollowerTest, DoesNotStartOnABusyHost) {
  CallerFollower busy_follower(device.get(), waiter, /*slot_count=*/1, [] { return false; });
  while (!busy_follower.is_enabled()) worker.begin_request(busy_follower, FUSE_GETATTR, gettid());
  follow_caller();
  EXPECT_EQ(sched_getscheduler(0), normal_policy);
}

TEST_F(CallerFollowerTest, AnotherWorkerGetsTheBacklogOfABlockedFollower) {
  const auto receive_id = [&] {
    Worker other;
    do {
      waiter.wait_for_input();
    } while (!other.receive_request(follower));
    return other.header.unique;
  };
  std::future<uint64_t> received_id = std::async(std::launch::async, receive_id);
  do {
    stop_following();
    start_competition();
    start_following();
    worker.queue = {Worker::make_header(FUSE_LOOKUP, 1, 7),
                    Worker::make_header(FUSE_LOOKUP, gettid(), 8)};
    ASSERT_TRUE(worker.receive_request(follower));
  } while (worker.header.unique != 8);
  EXPECT_EQ(received_id.get(), 7);
}

TEST_F(CallerFollowerTest, DeliversEachRequestOnce) {
  constexpr std::array<uint32_t, 4> kOpcodes{FUSE_GETATTR, FUSE_LOOKUP, FUSE_RELEASE, FUSE_MKDIR};
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  std::multiset<uint64_t> sent_ids;
  std::multiset<uint64_t> received_ids;
  for (int round = 0; round < 20; ++round) {
    start_competition();
    start_following();
    for (int index = 0; index < 100; ++index) {
      const pid_t caller = random() % 2 == 0 ? gettid() : 1;
      const uint64_t id = *sent_ids.insert(sent_ids.size());
      worker.queue.push_back(
          Worker::make_header(kOpcodes[random() % 16 == 0 ? random() % 4 : 0], caller, id));
    }
    while (worker.receive_request(follower)) {
      received_ids.insert(worker.header.unique);
      follower.begin_request(worker.header);
    }
  }
  EXPECT_EQ(received_ids, sent_ids);
}

TEST(CallerPatternTest, SingleCallerNeedsMoreThanOneCall) {
  CallerPattern pattern;
  for (int index = 0; index < 1000; ++index) {
    pattern.record_request(1 + index / 20, index / 20, 0);
    ASSERT_FALSE(pattern.has_single_caller() || pattern.has_competing_users(0));
  }
  for (int index = 0; index < 40; ++index) pattern.record_request(1, 0, 0);
  EXPECT_TRUE(pattern.has_single_caller());
  pattern.record_request(2, 0, 0);
  EXPECT_FALSE(pattern.has_single_caller());
}

TEST(CallerPatternTest, CompetitionNeedsASecondUser) {
  CallerPattern pattern;
  for (pid_t caller = 1; caller <= 64; ++caller) pattern.record_request(caller, 1000, 0);
  EXPECT_FALSE(pattern.has_competing_users(0));
  pattern.record_request(65, 1001, 0);
  EXPECT_TRUE(pattern.has_competing_users(0));
  pattern.record_request(1, 1000, 0);
  pattern.record_request(2, 1000, kSecond);
  EXPECT_FALSE(pattern.has_competing_users(kSecond));
}

TEST(RequestBacklogTest, UsersTakeTurns) {
  RequestBacklog backlog;
  for (const char* bytes : {"a", "b", "c", "d"}) backlog.add_request(1000, bytes[0], bytes);
  for (const char* bytes : {"x", "y"}) backlog.add_request(1001, bytes[0], bytes);
  std::string order;
  while (const auto bytes = backlog.take_request([](pid_t caller) { return caller != 'b'; }))
    order += *bytes;
  EXPECT_EQ(order, "axcyd");
  EXPECT_TRUE(backlog.has_request([](pid_t caller) { return caller == 'b'; }));
}

}  // namespace
}  // namespace canopy::fuse
