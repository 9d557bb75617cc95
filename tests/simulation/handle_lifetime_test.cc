// The handle of a file follows its renames for the retention of forwarding records.
#include "namespace/rename_counter.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kRetentionNs = 20 * kSecond;

class HandleLifetimeTest : public ScriptedTest {
 protected:
  HandleLifetimeTest()
      : ScriptedTest([] {
          ClusterOptions options =
              make_scripted_options({.file_system = {.forwarding_retention_ns = kRetentionNs}});
          options.records_history = false;
          return options;
        }()) {}

  void rename_after_failover() {
    const Handle directory = require_success(make_stat("/a")).handle;
    move_range(fetch_entry_range("/a"), kShardA);
    refresh_hints("/a/0");
    run_for(kRetentionNs);
    // The new primary starts from the logical time of its last write, and hears no later one.
    filter_messages(FilterAction::kHold, [](const MessageView& message) {
      return message.traffic_class == TrafficClass::kShard;
    });
    crash_server(kShardA);
    require_success({Operation::kRename, {directory, "0"}, {directory, "1"}});
    release_messages();
    require_success(stat);
  }

  const Request stat{Operation::kStat, {require_success(make_create("/a/0")).handle, {}}};
};

TEST_F(HandleLifetimeTest, FollowsOver1024Renames) {
  for (int index = 0; index < 1024; ++index)
    require_success(make_rename(fmt::format("/a/{}", index), fmt::format("/a/{}", index + 1)));
  require_success(stat);
  require_success(make_rename("/a/1024", "/a/last"));
  EXPECT_EQ(get_error(stat), 0);
  EXPECT_LT(count_records(kShardA, Table::kInode), 512);
}

TEST(ForwardingChainTest, HandleFollows8192Records) {
  constexpr int kRenameCount = 8192;
  ClusterOptions options = make_scripted_options();
  options.records_history = false;
  ScriptedCluster cluster(options);
  const Handle handle = cluster.require_success(make_create("/a/0")).handle;
  // Only a sampled ctime makes a rename count, so a chmod replaces each such ctime.
  const auto is_sampled = [](const Attributes& attributes) {
    RenameCounter counter;
    for (int count = 0; count < 3; ++count) counter.record_rename(attributes);
    return counter.record_rename(attributes);
  };
  for (int index = 0; index < kRenameCount; ++index) {
    const std::string path = fmt::format("/a/{}", index);
    while (is_sampled(cluster.fetch_attributes(path)))
      cluster.require_success(make_chmod(path, 0644));
    cluster.require_success(make_rename(path, fmt::format("/a/{}", index + 1)));
  }
  EXPECT_EQ(cluster.get_error({Operation::kStat, {handle, {}}}), 0);
  EXPECT_GE(cluster.get_trace_point_count("namespace.followed_forwarding"), kRenameCount);
}

TEST_F(HandleLifetimeTest, FollowsARenameByANewPrimaryForTheWholeRetention) {
  rename_after_failover();
  run_for(kRetentionNs * 3 / 4);
  EXPECT_EQ(get_error(stat), 0);
}

TEST_F(HandleLifetimeTest, NewPrimaryCarriesInodesOnceItHasHeardAPeer) {
  crash_server(kShardA);
  run_for(3 * kSecond);
  require_success(make_rename("/a/0", "/a/1"));
  require_success(stat);
  EXPECT_GT(get_trace_point_count("namespace.followed_forwarding"), 0);
}

TEST_F(HandleLifetimeTest, FollowsARenameByANewPrimaryAfterAMove) {
  rename_after_failover();
  move_subtree("/a", kShardC);
  run_for(kRetentionNs * 3 / 4);
  EXPECT_EQ(get_error(stat), 0);
}

}  // namespace
}  // namespace canopy::simulation
