// Limits whose usage follows from what a server stores and receives.
#include "simulation/replication_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

constexpr ServerId kLimitedServer = 2;
constexpr uint64_t kFileCount = 100;
constexpr uint64_t kXattrBytes = 16 << 10;
constexpr uint64_t kStateBytes = kFileCount * kXattrBytes;

class CapacityRecoveryTest : public ReplicationFixture {
 protected:
  CapacityRecoveryTest() {
    options.records_history = false;
    options.server.measure_capacity = [this] {
      const NodeId node = SimulatedHost::get_current_host()->get_node();
      return node == make_server_node(kLimitedServer) ? measure_capacity() : Capacity();
    };
    // Each snapshot chunk has one xattr, and a transfer lasts for many measurements.
    options.server.replication.slice_bytes = options.server.replication.window_bytes = kXattrBytes;
    options.network.minimum_delay_ns = options.network.maximum_delay_ns = 10 * kMillisecond;
    options.server.replication.retained_log_bytes = kStateBytes / 10;
    start_cluster();
    cluster->set_trace_point_listener([this](NodeId /*node*/, std::string_view name) {
      if (name == "replication.receive_snapshot_chunk") {
        snapshot_bytes_ = std::min(snapshot_bytes_ + kXattrBytes, kStateBytes);
      } else if (name == "replication.cancel_snapshot" || name == "replication.install_snapshot") {
        snapshot_bytes_ = 0;
      }
    });
    create_files(kFileCount);
    write_xattrs('a');
  }

  void write_xattrs(char fill_byte) {
    for (uint64_t index = 0; index < kFileCount; ++index) {
      Request request = make_set_xattr(fmt::format("/file-{}", index), kXattrBytes);
      absl::c_fill(request.value, fill_byte);
      cluster->require_success(request);
    }
  }

  // The usage consists of the xattrs in the replica of shard 0, and those in a partial snapshot.
  void set_memory_limit(uint64_t limit_bytes) {
    measure_capacity = [this, limit_bytes] {
      const auto replica = cluster->find_replica_status(kLimitedServer, 0);
      const uint64_t xattr_count = replica ? std::min(replica->entry_count, kFileCount) : 0;
      return Capacity{.memory = {xattr_count * kXattrBytes + snapshot_bytes_, limit_bytes}};
    };
    cluster->run_for(kSecond);
  }

  void set_disk_limit(uint64_t limit_bytes) {
    measure_capacity = [this, limit_bytes] {
      Capacity capacity{.disk = {0, limit_bytes}};
      SimulatedDisk& disk = cluster->get_disk(kLimitedServer);
      disk.sync_directory(DiskQueue::kBackground);  // list_files ignores unsynced removals.
      for (const auto& [name, size] : disk.list_files()) capacity.disk.used_bytes += size;
      return capacity;
    };
    cluster->run_for(kSecond);
  }

  void TearDown() override {
    measure_capacity = ServerSettings().measure_capacity;
    ReplicationFixture::TearDown();
  }

  std::function<Capacity()> measure_capacity = ServerSettings().measure_capacity;

 private:
  uint64_t snapshot_bytes_ = 0;
};

TEST_F(CapacityRecoveryTest, CreatesSucceedDuringSnapshotAt58PercentOfMemoryLimit) {
  cluster->require_success(make_mkdir("/other"));
  cluster->move_subtree("/other", 1);
  set_memory_limit(kStateBytes * 100 / 58);
  cluster->crash_server(kLimitedServer);
  write_xattrs('b');
  cluster->restart_server(kLimitedServer);
  std::set<int> errors;
  for (int index = 0; count_trace_points("replication.install_snapshot") == 0; ++index) {
    ASSERT_LT(index, 1000);
    errors.insert(cluster->execute_request(make_create(fmt::format("/other/{}", index))).error);
  }
  ASSERT_THAT(errors, testing::IsSubsetOf({0, ENOSPC}));
  EXPECT_KNOWN_BUG(EXPECT_FALSE(errors.contains(ENOSPC)));
}

TEST_F(CapacityRecoveryTest, BackupCatchesUpAt85PercentOfMemoryLimit) {
  set_memory_limit(kStateBytes * 100 / 85);
  cluster->crash_server(kLimitedServer);
  write_xattrs('b');
  create_files(1);
  cluster->restart_server(kLimitedServer);
  const auto has_caught_up = [&] { return get_status(kLimitedServer).entry_count > kFileCount; };
  cluster->run_for(kSecond);
  wait_until(
      [&] { return has_caught_up() || count_trace_points("replication.abandon_snapshot") >= 20; });
  EXPECT_KNOWN_BUG(EXPECT_TRUE(has_caught_up()));
}

TEST_F(CapacityRecoveryTest, RemovalOfAllFilesEndsDiskLimit) {
  set_disk_limit(kStateBytes);
  ASSERT_EQ(cluster->execute_request(make_create("/new")).error, ENOSPC);
  for (const std::string& name : cluster->list_directory("/"))
    start_request(make_unlink("/" + name));
  cluster->run_for(60 * kSecond);
  ASSERT_THAT(cluster->list_directory("/"), testing::IsEmpty());
  const int error = cluster->execute_request(make_create("/new")).error;
  ASSERT_THAT(error, testing::AnyOf(0, ENOSPC));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

}  // namespace
}  // namespace canopy::simulation
