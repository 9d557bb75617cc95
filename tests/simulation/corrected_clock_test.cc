// Directory times after the correction of clocks that ran ahead.
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using CorrectedClockTest = ScriptedTest;

TEST_F(CorrectedClockTest, CreateChangesMtimeOfDividedDirectory) {
  constexpr Nanoseconds kDay = 24 * 3600 * kSecond;
  // Returns the mtime of "/a" after the create.
  const auto shift_clocks_and_create = [&](Nanoseconds offset_ns, const std::string& path) {
    for (ServerId server = 0; server < get_server_count(); ++server)
      get_host(make_server_node(server)).shift_wall_clock(offset_ns);
    run_for(3 * kSecond);  // Until every server has new samples.
    require_success(make_create(path));
    return fetch_attributes("/a").mtime_ns;
  };
  move_range(fetch_entry_range("/a/new"), kShardB);
  const Nanoseconds old_mtime_ns = shift_clocks_and_create(kDay, "/a/old");
  const Nanoseconds new_mtime_ns = shift_clocks_and_create(-kDay, "/a/new");
  ASSERT_GT(old_mtime_ns, fetch_attributes("/a/new").mtime_ns + kDay / 2);
  EXPECT_KNOWN_BUG(EXPECT_NE(new_mtime_ns, old_mtime_ns));
}

}  // namespace
}  // namespace canopy::simulation
