// A server acts only in the roles that the cluster map gives it.
#include "controller/stored_map.h"
#include "simulation/replication_fixture.h"

namespace canopy::simulation {
namespace {

class MapAuthorityTest : public ReplicationFixture {
 protected:
  // Writes the next version of the map, as another controller would.
  void edit_map(const std::function<void(ClusterMap&)>& edit) {
    ClusterMap map = cluster->get_cluster_map();
    ++map.version;
    edit(map);
    const std::string key = make_cluster_map_key(cluster->get_options().server.cluster_id);
    SimulatedEtcd& etcd = cluster->get_etcd();
    etcd.apply_swap(key, etcd.get_values().at(key).revision, encode_stored_map(map));
  }
};

TEST_F(MapAuthorityTest, ProcessExitsWhenSuccessorHasSameAddress) {
  start_cluster();
  cluster->run_for(kSecond);
  edit_map([](ClusterMap& map) {
    ++map.servers[2].incarnation;
    map.servers[2].changed_version = map.version;
  });
  ASSERT_THROW(cluster->run_for(5 * kSecond), SupersededError);
  cluster->crash_server(2);
  cluster->restart_server(2);
}

TEST_F(MapAuthorityTest, CandidateCountsOnlyPromisesOfMembers) {
  options.server_count = 4;
  start_cluster();
  cluster->run_for(kSecond);
  // A reset of the connection would make server 0 suspect the candidate.
  const FilterId entry_filter = drop_entries_to(1, FilterAction::kDiscard);
  create_files(3);
  const FilterId fence_filter = hold_messages([](const MessageView& message) {
    return decode_replication_message<FenceReply>(message).has_value();
  });
  const uint64_t marker_count = count_trace_points("replication.sync_marker");
  edit_map([](ClusterMap& map) {
    ShardEntry& entry = map.shards[0];
    ++entry.epoch;
    entry.primary = 1;
    entry.primary_incarnation = map.servers[1].incarnation;
    entry.members = {0};
    entry.change = MemberChange{.leaving = 0, .joining = 1, .is_voting = true};
    entry.changed_version = map.version;
  });
  ASSERT_TRUE(cluster->run_until_trace_point("replication.begin_fence"));
  cluster->run_for(20 * kMillisecond);
  ASSERT_EQ(count_trace_points("replication.sync_marker"), marker_count);
  release_messages(entry_filter);
  release_messages(fence_filter);
  EXPECT_EQ(cluster->list_directory("/").size(), 3);
}

TEST_F(MapAuthorityTest, PrimaryThatSkipsAnEpochNeedsPromises) {
  start_cluster();
  cluster->run_for(kSecond);
  const FilterId fence_filter = hold_messages([](const MessageView& message) {
    return decode_replication_message<FenceReply>(message).has_value();
  });
  const uint64_t marker_count = count_trace_points("replication.append_marker");
  edit_map([](ClusterMap& map) {
    map.shards[0].epoch += 2;
    map.shards[0].changed_version = map.version;
  });
  ASSERT_TRUE(cluster->run_until_trace_point("replication.begin_fence"));
  cluster->run_for(20 * kMillisecond);
  EXPECT_EQ(count_trace_points("replication.append_marker"), marker_count);
  release_messages(fence_filter);
}

}  // namespace
}  // namespace canopy::simulation
