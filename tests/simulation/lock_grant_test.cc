// A lock request that outlasts its session.
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

using LockGrantTest = SimulatedMountTest;

TEST_F(LockGrantTest, GrantThatOutlastsItsSessionIsRepeated) {
  const auto file = require_value(first.create_file("/a/f"));
  const auto remote = require_value(second.open_file(make_stat("/a/f")));
  const SessionId old_session = first.session.get_status().session;
  bool has_paused = false;
  first.on_request = [&] {
    if (std::exchange(has_paused, true)) return;
    run_mounts({&second});
    ASSERT_EQ(first.session.renew_session(first).error, 0);
  };
  const FileLock lock{.type = LockType::kExclusive};
  ASSERT_FALSE(require_value(file->set_lock(first, lock, nullptr)));
  ASSERT_NE(first.session.get_status().session, old_session);
  EXPECT_TRUE(require_value(remote->set_lock(second, lock, nullptr)));
  EXPECT_EQ(file->sync_contents(first).error, 0);
}

// Any signal ends a repeatable wait with EINTR, and the caller would keep the lock.
TEST_F(LockGrantTest, LeaseWaitAfterGrantIsNotRepeatable) {
  struct RecordingCaller : fuse::Caller {
    bool is_interrupted(bool is_repeatable) override {
      is_wait_repeatable = is_repeatable;
      return true;
    }
    std::optional<bool> is_wait_repeatable;
  } caller;
  const auto file = require_value(first.create_file("/a/f"));
  first.on_request = [&] { run_for(kSessionTimeout / 2); };
  const FileLock lock{.type = LockType::kExclusive};
  ASSERT_EQ(file->set_lock(caller, lock, nullptr).get_status().error, EINTR);
  EXPECT_EQ(caller.is_wait_repeatable, false);
  // This call waits for the lease before it sends its request.
  ASSERT_EQ(file->set_lock(caller, lock, nullptr).get_status().error, EINTR);
  EXPECT_EQ(caller.is_wait_repeatable, true);
}

}  // namespace
}  // namespace canopy::simulation
