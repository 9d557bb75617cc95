// Work that must not grow faster than the cluster.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kServerCount = 100;
constexpr ShardId kInnerShard = kShardA + 32;  // Relays the broadcasts of kShardA to 31 shards.

ClusterOptions make_large_options() {
  ClusterOptions options = make_scripted_options();
  options.server_count = kServerCount;
  return options;
}

class LargeClusterTest : public ScriptedTest {
 protected:
  struct Traffic {
    size_t message_count = 0;
    size_t byte_count = 0;
  };

  LargeClusterTest() : ScriptedTest(make_large_options()) { run_for(kSecond); }

  // Counts the messages of `traffic_class` during `action`, and until one second after its start.
  Traffic measure_traffic(TrafficClass traffic_class, const std::function<void()>& action) {
    Traffic traffic;
    filter_messages(FilterAction::kDrop, [&](const MessageView& message) {
      if (message.traffic_class == traffic_class) {
        ++traffic.message_count;
        traffic.byte_count += message.bytes.size();
      }
      return false;
    });
    const Nanoseconds end_ns = get_now_ns() + kSecond;
    action();
    run_for(end_ns - get_now_ns());
    release_messages();
    return traffic;
  }

  size_t count_shards_with_boundary(std::string_view key) {
    size_t shard_count = 0;
    const ClusterMap map = get_cluster_map();
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
      const StateStore* state = find_server(map.shards[shard].primary)->find_replica_state(shard);
      shard_count += state->find_value(Table::kRange, key).has_value();
    }
    return shard_count;
  }
};

TEST_F(LargeClusterTest, MoveReachesEveryShardWithLinearMessageCount) {
  const KeyRange range = fetch_entry_range("/a/f");
  const Traffic idle = measure_traffic(TrafficClass::kShard, [] {});
  const Traffic move = measure_traffic(TrafficClass::kShard, [&] {
    start_move(range, kInnerShard);
    run_for(100 * kMillisecond);
    EXPECT_EQ(count_shards_with_boundary(range.begin), kServerCount);
  });
  EXPECT_LT(move.message_count, idle.message_count + 3 * kServerCount);
}

TEST_F(LargeClusterTest, FrequentMovesShareBroadcasts) {
  constexpr int kMoveCount = 50;
  std::vector<KeyRange> ranges(kMoveCount);
  for (int index = 0; index < kMoveCount; ++index) {
    ranges[index] = fetch_entry_range(fmt::format("/a/f{}", index));
  }
  const Traffic traffic = measure_traffic(TrafficClass::kShard, [&] {
    for (const KeyRange& range : ranges) {
      start_move(range, kSpareShard);
      run_for(2 * kMillisecond);
    }
  });
  EXPECT_LT(traffic.message_count, kMoveCount * kServerCount / 2);
  EXPECT_EQ(count_shards_with_boundary(ranges.back().begin), kServerCount);
}

TEST_F(LargeClusterTest, BroadcastResumesAfterFailoverOfInnerTreeNode) {
  const KeyRange range = fetch_entry_range("/a/f");
  crash_server(kInnerShard, CrashKind::kPowerLoss);
  start_move(range, kSpareShard);
  run_for(600 * kMillisecond);
  EXPECT_EQ(count_shards_with_boundary(range.begin), kServerCount);
}

TEST_F(LargeClusterTest, RepairCompletesBroadcastThatInnerTreeNodeAcknowledgedAndLost) {
  const KeyRange range = fetch_entry_range("/a/f");
  hold_shard_messages(kInnerShard, kInnerShard + 16);
  start_move(range, kSpareShard);
  run_for(50 * kMillisecond);
  crash_server(kInnerShard, CrashKind::kPowerLoss);
  run_for(4 * kSecond);  // One repair page to each of the seven neighbors.
  EXPECT_EQ(count_shards_with_boundary(range.begin), kServerCount);
}

TEST_F(LargeClusterTest, FailoverSendsClientsOnlyTheChangedMapEntries) {
  const Traffic traffic = measure_traffic(TrafficClass::kClient, [&] { crash_server(kShardA); });
  EXPECT_GT(traffic.message_count, 0);
  EXPECT_LT(traffic.byte_count, encode(get_cluster_map()).size() / 4);
  require_success(make_create("/a/f"));
}

}  // namespace
}  // namespace canopy::simulation
