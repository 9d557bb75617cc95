// A log entry that has a valid checksum but cannot be decoded.
#include "simulation/replication_fixture.h"
#include "storage/log_store.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class MalformedLogTest : public ReplicationFixture {
 protected:
  // Returns `files`, the disk of `server`, with a committed malformed entry of `shard`.
  SimulatedDisk::Snapshot add_malformed_entry(const SimulatedDisk::Snapshot& files, ServerId server,
                                              ShardId shard) {
    SimulatedDisk disk(options.seed, [&](Nanoseconds delay_ns, std::function<void()> operation) {
      cluster->get_scheduler().schedule_after(delay_ns, std::move(operation));
    });
    disk.restore_snapshot(files);
    LogStore store(options.server.log, cluster->get_host(make_server_node(server)), disk);
    const auto replicas = store.recover_replicas(cluster->get_options().server.cluster_id, server);
    const uint64_t index = replicas.at(shard).committed.index + replicas[shard].entries.size() + 1;
    const Epoch epoch = cluster->get_cluster_map().shards[shard].epoch;
    store.append_entry(shard, {epoch, index}, index - 1, "\xff");
    const LogSequence sequence = store.append_entry(shard, {epoch, index + 1}, index, "");
    wait_until([&] {
      store.finish_turn();
      return store.get_durable_sequence() >= sequence;
    });
    return disk.take_snapshot();
  }
};

TEST_F(MalformedLogTest, ServerRecoversItsOtherReplicas) {
  start_cluster();
  cluster->run_for(kSecond);
  cluster->crash_server(2);
  const SimulatedDisk::Snapshot intact_files = cluster->get_disk(2).take_snapshot();
  const SimulatedDisk::Snapshot files = add_malformed_entry(intact_files, 2, /*shard=*/1);
  std::string startup_error;
  try {
    restart_with_disk(2, files);
  } catch (const DiskError& error) {
    startup_error = error.what();
    ASSERT_THAT(startup_error, testing::HasSubstr("malformed record with a valid checksum"));
    restart_with_disk(2, intact_files);
  }
  EXPECT_KNOWN_BUG(EXPECT_EQ(startup_error, ""));
}

}  // namespace
}  // namespace canopy::simulation
