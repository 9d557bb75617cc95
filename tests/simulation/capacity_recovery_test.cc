// Limits whose usage follows from what a server stores and receives.
#include "simulation/replication_fixture.h"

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
    // Each state transfer chunk has one xattr, and a transfer lasts for many measurements.
    options.server.replication.slice_bytes = options.server.replication.window_bytes = kXattrBytes;
    options.network.minimum_delay_ns = options.network.maximum_delay_ns = 10 * kMillisecond;
    options.server.replication.retained_log_bytes = kStateBytes / 10;
    options.server.replication.start_load_task = [this](std::function<void()> load) {
      const auto task = std::make_shared<std::packaged_task<void()>>(std::move(load));
      cluster->get_scheduler().schedule_after(load_delay_ns, [task] { (*task)(); });
      return task->get_future();
    };
    start_cluster();
    cluster->set_trace_point_listener([this](NodeId node, std::string_view name) {
      if (node == make_server_node(kLimitedServer) && name == "replication.begin_checkpoint")
        ++checkpoint_count;
      if (node == make_server_node(kLimitedServer) && name == "replication.commit_checkpoint")
        ++committed_checkpoint_count;
      if (name == "replication.receive_state_transfer_chunk") {
        state_transfer_bytes_ = std::min(state_transfer_bytes_ + kXattrBytes, kStateBytes);
      } else if (name == "replication.cancel_state_transfer" ||
                 name == "replication.install_transferred_state") {
        state_transfer_bytes_ = 0;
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

  // The usage consists of the xattrs in the replica of shard 0, and those in a partial state
  // transfer.
  void set_memory_limit(uint64_t limit_bytes) {
    measure_capacity = [this, limit_bytes] {
      const auto replica = cluster->find_replica_status(kLimitedServer, 0);
      const uint64_t xattr_count = replica ? std::min(replica->entry_count, kFileCount) : 0;
      return Capacity{.memory = {xattr_count * kXattrBytes + state_transfer_bytes_, limit_bytes},
                      .free_disk_bytes = free_disk_bytes};
    };
    cluster->run_for(kSecond);
  }

  void set_disk_limit(uint64_t limit_bytes) {
    measure_capacity = [this, limit_bytes] {
      Capacity capacity{.disk = {0, limit_bytes}, .free_disk_bytes = free_disk_bytes};
      SimulatedDisk& disk = cluster->get_disk(kLimitedServer);
      disk.sync_directory(DiskQueue::kBackground);  // list_files ignores unsynced removals.
      for (const auto& [name, size] : disk.list_files()) capacity.disk.used_bytes += size;
      return capacity;
    };
    cluster->run_for(kSecond);
  }

  // Those of shard 0 on kLimitedServer, complete or not. The other shards are nearly empty.
  std::vector<std::string> list_large_checkpoints() {
    std::vector<std::string> names;
    SimulatedDisk& disk = cluster->get_disk(kLimitedServer);
    disk.sync_directory(DiskQueue::kBackground);
    for (const auto& [name, size] : disk.list_files()) {
      if (name.starts_with("checkpoint-") && size > kXattrBytes) names.push_back(name);
    }
    return names;
  }

  // Leaves kLimitedServer stopped, with a state that only a spilled state transfer can replace.
  void prepare_spill() {
    set_memory_limit(kStateBytes * 100 / 85);
    cluster->crash_server(kLimitedServer);
    write_xattrs('b');
  }

  void TearDown() override {
    measure_capacity = ServerSettings().measure_capacity;
    ReplicationFixture::TearDown();
  }

  std::function<Capacity()> measure_capacity = ServerSettings().measure_capacity;
  uint64_t free_disk_bytes = UINT64_MAX;
  Nanoseconds load_delay_ns = 0;  // Of a spilled state transfer.
  uint64_t checkpoint_count = 0;  // Started by kLimitedServer.
  uint64_t committed_checkpoint_count = 0;

 private:
  uint64_t state_transfer_bytes_ = 0;
};

TEST_F(CapacityRecoveryTest, CreatesSucceedDuringStateTransferAt58PercentOfMemoryLimit) {
  cluster->require_success(make_mkdir("/other"));
  cluster->move_subtree("/other", 1);
  set_memory_limit(kStateBytes * 100 / 58);
  cluster->crash_server(kLimitedServer);
  write_xattrs('b');
  cluster->restart_server(kLimitedServer);
  std::set<int> errors;
  for (int index = 0; count_trace_points("replication.install_transferred_state") == 0; ++index) {
    ASSERT_LT(index, 1000);
    errors.insert(cluster->execute_request(make_create(fmt::format("/other/{}", index))).error);
  }
  EXPECT_THAT(errors, testing::ElementsAre(0));
}

TEST_F(CapacityRecoveryTest, BackupCatchesUpAt85PercentOfMemoryLimit) {
  set_memory_limit(kStateBytes * 100 / 85);
  cluster->crash_server(kLimitedServer);
  write_xattrs('b');
  create_files(1);
  cluster->restart_server(kLimitedServer);
  const auto has_caught_up = [&] { return get_status(kLimitedServer).entry_count > kFileCount; };
  cluster->run_for(kSecond);
  wait_until([&] {
    return has_caught_up() || count_trace_points("replication.abandon_state_transfer") >= 20;
  });
  EXPECT_TRUE(has_caught_up());
}

TEST_F(CapacityRecoveryTest, SpilledStateTransferIncludesConcurrentWritesAndSurvivesRestart) {
  set_memory_limit(kStateBytes * 100 / 85);
  cluster->crash_server(kLimitedServer);
  write_xattrs('b');
  start_writers(2, 100 * kMillisecond);
  cluster->restart_server(kLimitedServer);
  wait_until([&] { return count_trace_points("replication.install_transferred_state") > 0; });
  EXPECT_GT(count_trace_points("replication.spill_state_transfer_chunk"), kFileCount);
  stop_writers();
  wait_until_restored();
  cluster->crash_server(kLimitedServer);
  cluster->restart_server(kLimitedServer);
  EXPECT_GT(get_status(kLimitedServer).entry_count, kFileCount);
}

TEST_F(CapacityRecoveryTest, StateTransferThatAloneExceedsTheMemoryLimitIsNotLoaded) {
  cluster->crash_server(kLimitedServer);
  write_xattrs('b');
  for (uint64_t index = 0; index < kFileCount; ++index) {
    cluster->require_success(make_create(fmt::format("/added-{}", index)));
    cluster->require_success(make_set_xattr(fmt::format("/added-{}", index), kXattrBytes));
  }
  set_memory_limit(kStateBytes * 100 / 85);
  cluster->restart_server(kLimitedServer);
  cluster->run_for(20 * kSecond);
  EXPECT_GT(count_trace_points("replication.spill_state_transfer_chunk"), kFileCount);
  EXPECT_EQ(get_status(kLimitedServer).entry_count, kFileCount);
  // The backoff permits at most three spills in 60 s, and each has under 2 * kFileCount chunks.
  cluster->run_for(40 * kSecond);
  EXPECT_LT(count_trace_points("replication.spill_state_transfer_chunk"), 6 * kFileCount);
}

TEST_F(CapacityRecoveryTest, SpillRequiresFreeDiskSpace) {
  prepare_spill();
  free_disk_bytes = 80 << 20;
  cluster->restart_server(kLimitedServer);
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(count_trace_points("replication.spill_state_transfer_chunk"), 0);

  free_disk_bytes = UINT64_MAX;
  wait_until([&] { return count_trace_points("replication.spill_state_transfer_chunk") > 0; });
  free_disk_bytes = 80 << 20;
  cluster->run_for(10 * kSecond);
  EXPECT_LT(count_trace_points("replication.spill_state_transfer_chunk"), kFileCount / 2);

  free_disk_bytes = UINT64_MAX;
  wait_until([&] { return count_trace_points("replication.install_transferred_state") > 0; });
}

TEST_F(CapacityRecoveryTest, SpillStartsIfItFitsBesideTheLogReserve) {
  prepare_spill();
  free_disk_bytes = (256 << 20) + kStateBytes * 11 / 10;
  cluster->restart_server(kLimitedServer);
  cluster->run_for(10 * kSecond);
  EXPECT_GT(count_trace_points("replication.install_transferred_state"), 0);
}

TEST_F(CapacityRecoveryTest, SpilledStateTransferIsInstalledDuringOverwrites) {
  prepare_spill();
  cluster->restart_server(kLimitedServer);
  for (int index = 0; index < 400; ++index) {
    Request request = make_set_xattr("/file-0", kXattrBytes);
    absl::c_fill(request.value, static_cast<char>(index));
    cluster->require_success(request);
  }
  ASSERT_GT(count_trace_points("replication.spill_state_transfer_chunk"), kFileCount);
  EXPECT_GT(count_trace_points("replication.install_transferred_state"), 0);
}

TEST_F(CapacityRecoveryTest, ServerServesWhileItLoadsASpilledStateTransfer) {
  cluster->require_success(make_mkdir("/other"));
  cluster->move_subtree("/other", kLimitedServer);
  prepare_spill();
  load_delay_ns = 5 * kSecond;
  cluster->restart_server(kLimitedServer);
  wait_until([&] { return count_trace_points("replication.install_transferred_state") > 0; });
  const uint64_t failover_count = cluster->get_cluster_map().shards[kLimitedServer].failover_count;
  for (const char* path : {"/other/file", "/file"}) cluster->require_success(make_create(path));
  cluster->run_for(3 * kSecond);
  EXPECT_EQ(get_status(kLimitedServer).state, ReplicaState::kCatchingUp);
  EXPECT_EQ(cluster->get_cluster_map().shards[kLimitedServer].failover_count, failover_count);
  wait_until_restored();
}

TEST_F(CapacityRecoveryTest, PrimaryWithoutBackupsHasABoundedLog) {
  cluster->crash_server(1);
  cluster->crash_server(2);
  const auto run_writes = [&] {
    for (int index = 0; index < 600; ++index) {
      Request request = make_set_xattr("/file-0", kXattrBytes);
      absl::c_fill(request.value, static_cast<char>(index));
      start_request(request);
      cluster->run_for(100 * kMillisecond);
    }
    return cluster->find_server(0)->get_status().log_bytes;
  };
  const uint64_t log_bytes = run_writes();
  EXPECT_LE(run_writes(), log_bytes + options.server.log.segment_bytes);
  cluster->restart_server(1);
  cluster->restart_server(2);
  cluster->run_for(30 * kSecond);
}

TEST_F(CapacityRecoveryTest, RestartAndRemovalsStartNoCheckpointWithoutFreeSpace) {
  // The first restart makes the idle shards log an entry, so that their due checkpoints run now.
  set_disk_limit(kStateBytes);
  cluster->crash_server(kLimitedServer);
  cluster->restart_server(kLimitedServer);
  cluster->run_for(10 * kSecond);
  free_disk_bytes = 80 << 20;
  checkpoint_count = 0;
  cluster->crash_server(kLimitedServer);
  cluster->restart_server(kLimitedServer);
  for (uint64_t index = 0; index < 10; ++index)
    cluster->require_success(make_unlink(fmt::format("/file-{}", index)));
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(checkpoint_count, 0);

  free_disk_bytes = UINT64_MAX;
  wait_until([&] { return checkpoint_count > 0; });
}

TEST_F(CapacityRecoveryTest, LogGrowthStartsNoCheckpointThatExhaustsTheDisk) {
  measure_capacity = [] {
    return Capacity{.disk = {95, 100},
                    .free_disk_bytes = Capacity::kMinFreeDiskBytes + kStateBytes / 2};
  };
  cluster->run_for(kSecond);
  const auto names = list_large_checkpoints();
  write_xattrs('b');
  write_xattrs('c');
  cluster->run_for(kSecond);
  // Each checkpoint that began was committed, and none of them was large.
  EXPECT_EQ(committed_checkpoint_count, checkpoint_count);
  EXPECT_EQ(list_large_checkpoints(), names);
}

TEST_F(CapacityRecoveryTest, LogGrowthStartsCheckpointThatJustFits) {
  measure_capacity = [] {
    return Capacity{.disk = {95, 100},
                    .free_disk_bytes = Capacity::kMinFreeDiskBytes + kStateBytes * 11 / 10};
  };
  cluster->run_for(kSecond);
  const auto names = list_large_checkpoints();
  write_xattrs('b');
  EXPECT_NE(list_large_checkpoints(), names);
}

TEST_F(CapacityRecoveryTest, RemovalOfAllFilesEndsDiskLimit) {
  set_disk_limit(kStateBytes);
  ASSERT_EQ(cluster->execute_request(make_create("/new")).error, ENOSPC);
  for (const std::string& name : cluster->list_directory("/"))
    start_request(make_unlink("/" + name));
  cluster->run_for(60 * kSecond);
  ASSERT_THAT(cluster->list_directory("/"), testing::IsEmpty());
  EXPECT_EQ(cluster->execute_request(make_create("/new")).error, 0);
}

}  // namespace
}  // namespace canopy::simulation
