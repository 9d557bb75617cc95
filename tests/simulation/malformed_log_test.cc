// A log entry that has a valid checksum but cannot be decoded.
#include "client/admin/repair.h"
#include "client/admin/server_lifecycle.h"
#include "simulation/replication_fixture.h"
#include "storage/log_store.h"

namespace canopy::simulation {
namespace {

class MalformedLogTest : public ReplicationFixture {
 protected:
  // Returns `files`, the disk of `server`, with a malformed entry of `shard`.
  SimulatedDisk::Image add_malformed_entry(const SimulatedDisk::Image& files, ServerId server,
                                           ShardId shard, bool is_committed = true) {
    SimulatedDisk disk(options.seed, [&](Nanoseconds delay_ns, std::function<void()> operation) {
      cluster->get_scheduler().schedule_after(delay_ns, std::move(operation));
    });
    disk.restore_image(files);
    LogStore store(options.server.log, cluster->get_host(make_server_node(server)), disk);
    const auto replicas = store.recover_replicas(cluster->get_options().server.cluster_id, server);
    const uint64_t index = replicas.at(shard).committed.index + replicas[shard].entries.size() + 1;
    const Epoch epoch = cluster->get_cluster_map().shards[shard].epoch;
    store.append_entry(shard, {epoch, index}, index - 1, "\xff");
    const LogSequence sequence =
        store.append_entry(shard, {epoch, index + 1}, is_committed ? index : index - 1, "");
    wait_until([&] {
      store.finish_turn();
      return store.get_durable_sequence() >= sequence;
    });
    return disk.copy_image();
  }

  // Leaves those servers stopped.
  void add_malformed_entries(const std::vector<ServerId>& servers, ShardId shard,
                             bool is_committed = true) {
    for (const ServerId server : servers) cluster->crash_server(server);
    for (const ServerId server : servers) {
      SimulatedDisk& disk = cluster->get_disk(server);
      disk.restore_image(add_malformed_entry(disk.copy_image(), server, shard, is_committed));
    }
  }

  // Whether a start of `server` on a copy of its disk finds a malformed entry of `shard`.
  bool has_malformed_entry(ServerId server, ShardId shard) {
    SimulatedDisk disk(options.seed, [](Nanoseconds, const std::function<void()>&) {});
    disk.restore_image(cluster->get_disk(server).copy_image());
    LogStore store(options.server.log, cluster->get_host(make_server_node(server)), disk);
    store.recover_replicas(cluster->get_options().server.cluster_id, server);
    return store.is_replica_malformed(shard);
  }
};

TEST_F(MalformedLogTest, ServerRecoversItsOtherReplicas) {
  start_cluster();
  create_files(3);
  for (const bool is_committed : {true, false}) {
    cluster->run_for(kSecond);
    add_malformed_entries({2}, /*shard=*/0, is_committed);
    ASSERT_TRUE(has_malformed_entry(2, 0));
    cluster->restart_server(2);
    wait_until_restored();
    cluster->run_for(kSecond);
    EXPECT_FALSE(has_malformed_entry(2, 0));
  }
  EXPECT_THAT(cluster->list_directory("/"), testing::SizeIs(3));
}

TEST_F(MalformedLogTest, ShardWithoutQuorumKeepsItsEntriesWhileOthersServe) {
  options.server.log.segment_bytes = options.server.log.checkpoint_log_bytes = 16 << 10;
  start_cluster();
  cluster->run_for(kSecond);
  add_malformed_entries({0, 1, 2}, /*shard=*/1);
  for (const ServerId server : {0, 1, 2}) cluster->restart_server(server);
  create_files(100);
  cluster->run_for(5 * kSecond);
  for (const ServerId server : {0, 1, 2}) EXPECT_TRUE(has_malformed_entry(server, 1));

  BlockingClient client = cluster->add_client().make_blocking_client();
  EXPECT_THAT(call_controller(client, SalvageShards{{}, true}),
              testing::ElementsAre(testing::HasSubstr("shard 1 continues")));
  repair_cluster(client);
  wait_until_restored();
  cluster->run_for(kSecond);
  for (const ServerId server : {0, 1, 2}) EXPECT_FALSE(has_malformed_entry(server, 1));
}

TEST_F(MalformedLogTest, SalvageKeepsCheckpointAndValidEntries) {
  options.server.log.segment_bytes = options.server.log.checkpoint_log_bytes = 16 << 10;
  for (const bool is_committed : {true, false}) {
    start_cluster();
    create_files(100);
    cluster->run_for(kSecond);
    ASSERT_GT(count_trace_points("storage.checkpoint_committed"), 0);
    add_malformed_entries({0, 1, 2}, /*shard=*/0, is_committed);
    for (const ServerId server : {0, 1, 2}) cluster->restart_server(server);
    cluster->run_for(5 * kSecond);
    BlockingClient client = cluster->add_client().make_blocking_client();
    call_controller(client, SalvageShards{{}, true});
    repair_cluster(client);
    wait_until_restored();
    ASSERT_EQ(cluster->list_directory("/").size(), 100);

    for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
    for (const ServerId server : {0, 1, 2}) {
      EXPECT_FALSE(has_malformed_entry(server, 0));
      cluster->restart_server(server);
    }
    EXPECT_EQ(cluster->list_directory("/").size(), 100);
  }
}

// The entries may include commits that the third replica lacks.
TEST_F(MalformedLogTest, CandidateKeepsItsEntriesDespiteLogOfThirdReplica) {
  start_cluster();
  // After this restart, server 0 still has the shard's whole log, because it has committed nothing.
  cluster->crash_server(0);
  cluster->run_for(kSecond);
  add_malformed_entries({1, 2}, /*shard=*/1);
  for (const ServerId server : {1, 2}) cluster->restart_server(server);
  cluster->run_for(3 * kSecond);
  ASSERT_NE(cluster->get_cluster_map().shards[1].primary, 0);
  cluster->restart_server(0);
  cluster->run_for(10 * kSecond);
  for (const ServerId server : {1, 2}) EXPECT_TRUE(has_malformed_entry(server, 1));
  BlockingClient client = cluster->add_client().make_blocking_client();
  call_controller(client, SalvageShards{{}, true});
  repair_cluster(client);
}

}  // namespace
}  // namespace canopy::simulation
