// Directory times after the correction of clocks that ran ahead.
#include "simulation/scripted_fixture.h"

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
  EXPECT_NE(new_mtime_ns, old_mtime_ns);
}

TEST_F(CorrectedClockTest, EachChangeRaisesMtimeOfRenamedDirectoryUnderConcurrentReads) {
  require_success(make_mkdir("/b/job"));
  require_success(make_rename("/b/job", "/a/job"));
  split_directory("/a/job", {kShardB, kShardC});
  const auto shift_clocks = [&](Nanoseconds offset_ns) {
    for (ServerId server = 0; server < get_server_count(); ++server)
      get_host(make_server_node(server)).shift_wall_clock(offset_ns);
    run_for(3 * kSecond);
  };
  shift_clocks(3600 * kSecond);
  require_success(make_create("/a/job/old"));
  shift_clocks(-3600 * kSecond);
  Nanoseconds mtime_ns = fetch_attributes("/a/job").mtime_ns;
  for (int index = 0; index < 20; ++index) {
    std::vector<Future<Response>> calls(3);
    for (Future<Response>& call : calls) call = start_request(make_stat("/a/job"));
    require_success(make_create(fmt::format("/a/job/{}", index)));
    const Nanoseconds new_mtime_ns = fetch_attributes("/a/job").mtime_ns;
    EXPECT_GT(new_mtime_ns, std::exchange(mtime_ns, new_mtime_ns));
    for (const Future<Response>& call : calls) EXPECT_EQ(wait_for_error(call), 0);
    EXPECT_EQ(fetch_attributes("/a/job").mtime_ns, mtime_ns);
  }
  repair_and_verify();
}

}  // namespace
}  // namespace canopy::simulation
