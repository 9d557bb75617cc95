// Directory times after the correction of clocks that ran ahead.
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class CorrectedClockTest : public ScriptedTest {
 protected:
  static constexpr Nanoseconds kDay = 24 * 3600 * kSecond;

  // Returns the mtime of "/a" after the create.
  Nanoseconds shift_clocks_and_create(Nanoseconds offset_ns, const std::string& path) {
    for (ServerId server = 0; server < get_server_count(); ++server)
      get_host(make_server_node(server)).shift_wall_clock(offset_ns);
    run_for(3 * kSecond);  // Until every server has new samples.
    require_success(make_create(path));
    return fetch_attributes("/a").mtime_ns;
  }
};

TEST_F(CorrectedClockTest, CreateChangesMtimeOfDividedDirectory) {
  move_range(fetch_entry_range("/a/new"), kShardB);
  const Nanoseconds old_mtime_ns = shift_clocks_and_create(kDay, "/a/old");
  const Nanoseconds new_mtime_ns = shift_clocks_and_create(-kDay, "/a/new");
  ASSERT_GT(old_mtime_ns, fetch_attributes("/a/new").mtime_ns + kDay / 2);
  EXPECT_KNOWN_BUG(EXPECT_NE(new_mtime_ns, old_mtime_ns));
}

TEST_F(CorrectedClockTest, MergeOfDividedDirectoryKeepsItsMtime) {
  const KeyRange range = fetch_entry_range("/a/new");
  move_range(range, kShardB);
  shift_clocks_and_create(kDay, "/a/old");
  const Nanoseconds expected_ns = shift_clocks_and_create(-kDay, "/a/new");
  move_range(range, kShardA);
  EXPECT_EQ(fetch_attributes("/a").mtime_ns, expected_ns);
}

TEST_F(CorrectedClockTest, StatDoesNotNeedAShardThatHasOnlyCachedTheDirectory) {
  require_success(make_mkdir("/a/child"));
  move_subtree("/a/child", kShardC);
  shift_clocks_and_create(kDay, "/a/old");
  shift_clocks_and_create(-kDay, "/a/new");
  require_success(make_create("/a/child/file"));  // Gives kShardC a grant of "/a".
  crash_controller(0);
  crash_server(kShardC);
  require_success(make_create("/a/last"));
  EXPECT_FALSE(is_blocked(start_request(make_stat("/a"))));
}

}  // namespace
}  // namespace canopy::simulation
