// The outage of a whole failure domain.
#include "model/failure_domains.h"
#include "replication/membership.h"
#include "simulation/link_checks.h"
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

TEST(DomainOutageTest, AllBusyShardsOfARackFailOverEarly) {
  constexpr uint32_t kServerCount = 12;
  ClusterOptions options{.server_count = kServerCount, .records_history = false};
  options.server.balancer.is_enabled = false;
  for (ServerId server = 0; server < kServerCount; ++server)
    options.failure_domains[server] = std::to_string(server % 3);
  SimulatedCluster cluster(options);
  for (ShardId shard = 0; shard < kServerCount; ++shard) {
    cluster.require_success(make_mkdir(fmt::format("/{}", shard)));
    cluster.move_subtree(fmt::format("/{}", shard), shard);
  }
  Nanoseconds max_latency_ns = 0;
  int outstanding_count = 0;
  for (int index = 0; index < 3000; ++index) {
    for (ServerId server = 0; server < kServerCount && index == 2000; server += 3)
      cluster.crash_server(server, CrashKind::kPowerLoss);
    ++outstanding_count;
    cluster.get_client().submit_request(
        make_create(fmt::format("/{}/{}", index % kServerCount, index)),
        [&, start_ns = cluster.get_now_ns()](const Response& response) {
          EXPECT_EQ(response.error, 0);
          max_latency_ns = std::max(max_latency_ns, cluster.get_now_ns() - start_ns);
          --outstanding_count;
        });
    cluster.run_for(kMillisecond);
  }
  ASSERT_TRUE(cluster.run_until([&] { return outstanding_count == 0; }));
  EXPECT_LT(max_latency_ns, 250 * kMillisecond);
}

TEST(DomainOutageTest, EveryClientLearnsOfTheFailoverIfIdsAreConsecutiveInADomain) {
  constexpr ServerId kServersPerDomain = 6;
  ClusterOptions options{.server_count = 3 * kServersPerDomain, .records_history = false};
  for (ServerId server = 0; server < options.server_count; ++server)
    options.failure_domains[server] = fmt::format("rack-{}", server / kServersPerDomain);
  SimulatedCluster cluster(options);
  std::vector<SimulatedClient*> clients(24);
  for (SimulatedClient*& client : clients) client = &cluster.add_client();
  for (int round = 0; round < 3; ++round) {
    for (SimulatedClient* client : clients)
      ASSERT_EQ(client->execute_request(make_stat("/")).error, 0);
    cluster.run_for(kSecond);
  }
  for (ServerId server = 0; server < kServersPerDomain; ++server)
    cluster.crash_server(server, CrashKind::kPowerLoss);
  std::vector<Future<Response>> creates;
  creates.reserve(clients.size());
  for (SimulatedClient* client : clients)
    creates.push_back(client->start_request(make_create(fmt::format("/f{}", creates.size()))));
  cluster.run_for(700 * kMillisecond);
  for (size_t index = 0; index < creates.size(); ++index)
    EXPECT_TRUE(creates[index]->has_value()) << "index=" << index;
}

// Server N is in rack N % 3. A server's memory usage is that of its replicas' records.
class RackTest : public OperatorFixture {
 protected:
  static constexpr uint64_t kShardBytes = 60'000;

  RackTest() {
    options.records_history = false;
    for (ServerId server = 0; server < 12; ++server)
      options.failure_domains[server] = fmt::format("rack-{}", server % 3);
    options.server.measure_capacity = [this] {
      const uint64_t bytes = measure_memory(SimulatedHost::get_current_host()->get_node().index);
      max_used_bytes = std::max(max_used_bytes, bytes);
      return Capacity{.memory = {bytes, limit_bytes}};
    };
  }

  uint64_t measure_memory(ServerId server) {
    uint64_t bytes = 0;
    for (ShardId shard = 0; shard < filled_shard_count; ++shard) {
      const StateStore* state = cluster->find_server(server)->find_replica_state(shard);
      if (state != nullptr) bytes += state->get_namespace_bytes();
    }
    return bytes;
  }
  // Afterwards three replicas use `percent` of a server's memory.
  void fill_shards(uint64_t percent) {
    for (ShardId shard = 0; shard < options.server_count; ++shard) {
      const std::string directory = fmt::format("/d{}", shard);
      cluster->require_success(make_mkdir(directory));
      cluster->move_subtree(directory, shard);
      cluster->require_success(make_create(directory + "/f"));
      cluster->require_success(make_set_xattr(directory + "/f", kShardBytes));
    }
    filled_shard_count = options.server_count;
    set_usage_percent(percent);
  }
  void set_usage_percent(uint64_t percent) {
    limit_bytes = 3 * kShardBytes * 100 / percent;
    cluster->run_for(2 * kSecond);
  }
  void cut_power_of_rack_0() {
    for (ServerId server = 0; server < options.server_count; server += 3)
      cluster->crash_server(server, CrashKind::kPowerLoss);
  }
  size_t count_exposed_shards() {
    const ClusterMap map = cluster->get_cluster_map();
    return absl::c_count_if(map.shards, [&](const ShardEntry& entry) {
      return count_domains(map.servers, entry.members) < kMaxMemberCount;
    });
  }
  size_t count_replicas(ServerId server) {
    return absl::c_count_if(cluster->get_cluster_map().shards, [&](const ShardEntry& entry) {
      return contains_server(entry.members, server);
    });
  }
  std::vector<std::string> list_causes() { return list_findings(*cluster, cluster->get_client()); }
  void expect_creates_to_succeed() {
    for (ShardId shard = 0; shard < options.server_count; ++shard)
      EXPECT_EQ(cluster->execute_request(make_create(fmt::format("/d{}/g", shard))).error, 0);
  }

  ShardId filled_shard_count = 0;
  uint64_t limit_bytes = UINT64_MAX;
  uint64_t max_used_bytes = 0;
};

TEST_F(RackTest, SeparatesReplicasAfterARackReturnsWithoutOneServer) {
  start_with_client(12);
  cut_power_of_rack_0();
  cluster->run_for(45 * kSecond);
  ASSERT_EQ(count_exposed_shards(), 12);
  for (const ServerId server : {3, 6, 9}) cluster->restart_server(server);
  drain_server(*client, 0);
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(count_exposed_shards(), 0);
  EXPECT_THAT(list_causes(), testing::IsEmpty());
}

TEST_F(RackTest, RebuildsAfterARackOutageFillNoServer) {
  start_with_client(12);
  fill_shards(65);
  cut_power_of_rack_0();
  cluster->run_for(90 * kSecond);
  EXPECT_LT(max_used_bytes, limit_bytes / 10 * 9);
  EXPECT_EQ(count_exposed_shards(), 8);  // Each remaining server has space for one more replica.
  expect_creates_to_succeed();
  for (const ServerId server : {0, 3, 6, 9}) cluster->restart_server(server);
  wait_until_restored();
}

TEST_F(RackTest, OnlyServerOfARackShedsReplicasNearItsLimit) {
  options.failure_domains[3] = "rack-0";
  options.failure_domains[4] = "rack-1";
  start_with_client(5);
  fill_shards(30);
  ASSERT_EQ(count_replicas(2), 5);
  set_usage_percent(56);
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(count_replicas(2), 4);
  const uint64_t version = cluster->get_cluster_map().version;
  cluster->run_for(20 * kSecond);
  EXPECT_LE(cluster->get_cluster_map().version, version + 1);  // A record of the commits.
  EXPECT_THAT(list_causes(), testing::ElementsAre(
                                 testing::HasSubstr("has several replicas in one failure domain")));
  expect_creates_to_succeed();
  set_usage_percent(30);
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(count_exposed_shards(), 0);
}

TEST_F(RackTest, StatusReportsAPendingMemberChange) {
  start_with_client(6);
  cluster->set_disk_stalled(5, true);
  call_controller(*client, SetServerMode{2, ServerMode::kDrained});
  wait_until([&] { return get_entry().change.has_value(); });
  EXPECT_THAT(list_causes(),
              testing::Contains("shard 0 is moving a replica from server 2 to server 5"));
  cluster->set_disk_stalled(5, false);
}

}  // namespace
}  // namespace canopy::simulation
