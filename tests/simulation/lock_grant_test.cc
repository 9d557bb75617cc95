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

}  // namespace
}  // namespace canopy::simulation
