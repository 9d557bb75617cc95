#include "fuse/request_scheduler.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <sys/eventfd.h>

#include <random>
#include <set>

#include "io/cpu_affinity.h"

namespace canopy::fuse {
namespace {

// A thread of the test is both a worker and its caller, with a queue in place of the device. The
// watchdog can make it inactive at any time.
class RequestSchedulerTest : public testing::Test {
 protected:
  // Each test has its own thread, since a worker outlives no scheduler.
  static void run_worker(const std::function<void()>& body) {
    std::thread([&] {
      body();
      prepare_wait();
    }).join();
  }
  void add_request(uint32_t opcode, pid_t caller, uid_t uid = 0) {
    queue.push_back({.len = sizeof(fuse_in_header),
                     .opcode = opcode,
                     .unique = ++request_count,
                     .uid = uid,
                     .pid = static_cast<uint32_t>(caller)});
  }
  // Returns the id of the request, or 0.
  uint64_t receive_request() {
    const fuse_in_header* request = scheduler.receive_request([&]() -> const fuse_in_header* {
      if (queue.empty()) return nullptr;
      header = queue.front();
      queue.pop_front();
      return &header;
    });
    return request == nullptr ? 0 : request->unique;
  }
  void serve_request(uint32_t opcode, pid_t caller, uid_t uid = 0) {
    add_request(opcode, caller, uid);
    ASSERT_EQ(receive_request(), request_count);
    prepare_reply();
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
  std::atomic<bool> has_idle_cores = true;
  std::deque<fuse_in_header> queue;
  fuse_in_header header{};
  uint64_t request_count = 0;
  const FileDescriptor device{eventfd(0, EFD_CLOEXEC)};
  InputWaiter waiter{device.get()};
  RequestScheduler scheduler{
      device.get(), waiter, {.allows_polling = true, .has_idle_cores = [this] {
                               return has_idle_cores.load();
                             }}};
};

TEST_F(RequestSchedulerTest, WatchdogResumesWakeupsDuringABlockedHandler) {
  run_worker([&] {
    serve_request(FUSE_GETATTR, 1);
    expect_normal_state();
  });
}

TEST_F(RequestSchedulerTest, DoesNotFollowOnABusyHost) {
  has_idle_cores = false;
  run_worker([&] {
    for (int index = 0; index < 100; ++index) {
      serve_request(FUSE_GETATTR, gettid());
      ASSERT_EQ(sched_getscheduler(0), normal_policy);
    }
  });
}

TEST_F(RequestSchedulerTest, AnotherWorkerGetsTheBacklogOfABlockedWorker) {
  run_worker([&] {
    // The backlog is used for 100 ms after a request of another user.
    do {
      while (receive_request() != 0) continue;
      for (const uid_t uid : {1, 2}) serve_request(FUSE_GETATTR, static_cast<pid_t>(uid), uid);
      for (const pid_t caller : {3, 4}) add_request(FUSE_LOOKUP, caller);
      receive_request();
    } while (!queue.empty());
    run_worker([&] {
      do {
        waiter.wait_for_input();
      } while (receive_request() != request_count);
    });
  });
}

TEST_F(RequestSchedulerTest, DeliversEachRequestOnce) {
  constexpr std::array<uint32_t, 4> kOpcodes{FUSE_GETATTR, FUSE_LOOKUP, FUSE_RELEASE, FUSE_MKDIR};
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  std::multiset<uint64_t> received_ids;
  run_worker([&] {
    for (int round = 0; round < 20; ++round) {
      for (int index = 0; index < 100; ++index) {
        const auto caller = static_cast<pid_t>(1 + random() % 3);
        add_request(kOpcodes[random() % 16 == 0 ? random() % 4 : 0], caller, caller);
      }
      while (const uint64_t id = receive_request()) received_ids.insert(id);
    }
  });
  EXPECT_EQ(received_ids.size(), request_count);
  EXPECT_EQ(std::set(received_ids.begin(), received_ids.end()).size(), request_count);
}

class CallerFollowerTest : public RequestSchedulerTest {
 protected:
  void SetUp() override {
    if (!CallerFollower::is_permitted()) GTEST_SKIP() << "needs CAP_SYS_NICE";
  }
  // Starts following, and then runs `body`.
  void run_follower(const std::function<void()>& body) {
    run_worker([&] {
      while (sched_getscheduler(0) != SCHED_IDLE) serve_request(FUSE_GETATTR, gettid());
      body();
      expect_normal_state();
    });
  }
};

TEST_F(CallerFollowerTest, WatchdogRestoresABlockedFollower) {
  run_follower([&] {
    while (sched_getscheduler(0) == SCHED_IDLE)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
  });
}

TEST_F(CallerFollowerTest, StopsForAnotherCaller) {
  run_follower([&] {
    serve_request(FUSE_READ, 1);
    EXPECT_EQ(sched_getscheduler(0), normal_policy);
  });
}

TEST_F(CallerFollowerTest, StopsForARequestThatMayWait) {
  run_follower([&] {
    add_request(FUSE_FSYNC, gettid());
    receive_request();
    EXPECT_EQ(sched_getscheduler(0), normal_policy);
  });
}

// The caller is runnable, so the follower pins itself and waits.
TEST_F(CallerFollowerTest, StopsWithoutANextRequest) {
  run_follower([&] {
    EXPECT_EQ(receive_request(), 0);
    EXPECT_EQ(sched_getscheduler(0), normal_policy);
    EXPECT_EQ(get_core_count(), core_count);
  });
}

TEST(RequestBacklogTest, UsersTakeTurns) {
  RequestBacklog backlog;
  for (const char* bytes : {"a", "b", "c", "d"}) backlog.add_request(1000, bytes);
  for (const char* bytes : {"x", "y"}) backlog.add_request(1001, bytes);
  std::string order;
  while (backlog.get_size() > 0) order += backlog.take_request();
  EXPECT_EQ(order, "axbycd");
}

}  // namespace
}  // namespace canopy::fuse
