#include <gmock/gmock.h>

#include "unit/storage/log_store_harness.h"

namespace canopy {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class LogStoreTest : public testing::Test, public LogStoreHarness {
 protected:
  LogStoreTest() : LogStoreHarness(1) {
    crash_and_recover();
    run_until_idle();
  }

  static std::string make_redo(uint64_t index) {
    MutationBatch batch;
    batch.add_put(Table::kCounters, "index", std::to_string(index));
    return batch.take_bytes();
  }

  LogSequence append_entry(ShardId shard, uint64_t index) {
    return log->append_entry(shard, {1, index}, index - 1, make_redo(index));
  }

  void commit_checkpoint(ShardId shard, uint64_t index) {
    StateStore state;
    state.apply_batch(make_redo(index));
    write_checkpoint(shard, {1, index}, state);
    log->commit_checkpoint(shard, index);
  }

  void edit_files(const std::function<void(SimulatedDisk::Image&)>& edit) {
    run_until_idle();
    SimulatedDisk::Image files = disk.copy_image();
    edit(files);
    disk.restore_image(files);
  }

  bool has_quarantined_file(const std::string& name) const {
    const auto files = disk.list_files();
    return std::any_of(files.begin(), files.end(), [&](const auto& file) {
      return file.first.starts_with("damaged-") && file.first.ends_with(name);
    });
  }
};

TEST_F(LogStoreTest, RefusesDirectoryOfAnotherClusterOrServer) {
  const SimulatedDisk::Image expected = disk.copy_image();
  EXPECT_THAT([&] { crash_and_recover(kClusterId + 1, kServer); },
              ThrowsMessage<DiskError>(HasSubstr("another cluster: cluster_id=77, expected 78")));
  EXPECT_THAT([&] { crash_and_recover(kClusterId, kServer + 1); },
              ThrowsMessage<DiskError>(HasSubstr("another server: server_id=5, expected 6")));
  EXPECT_TRUE(disk.copy_image() == expected);
}

TEST_F(LogStoreTest, KeepsMembersThroughCheckpointsUntilRemoval) {
  const LoggedMembers members{7, {0, 1, 2}, MemberChange{2, 3}};
  log->set_members(0, members);
  for (uint64_t index = 1; index <= 100; ++index) {
    append_entry(0, index);
    commit_checkpoint(0, index);
    run_until_idle();
  }
  crash_and_recover();
  EXPECT_EQ(log->get_members(0), members);
  log->remove_replica(0);
  run_until_idle();
  crash_and_recover();
  EXPECT_EQ(log->get_members(0), LoggedMembers{});
}

TEST_F(LogStoreTest, KeepsWitnessedCommitThroughCheckpoints) {
  log->record_witnessed_commit(9, {2, 5});
  log->record_witnessed_commit(9, {1, 8});
  for (uint64_t index = 1; index <= 100; ++index) {
    append_entry(0, index);
    commit_checkpoint(0, index);
    run_until_idle();
  }
  crash_and_recover();
  EXPECT_EQ(log->get_witnessed_commits(), (std::map<ShardId, LogPosition>{{9, {2, 5}}}));
}

TEST_F(LogStoreTest, WitnessedCommitsDoNotFillAnIdleLog) {
  constexpr uint64_t kCommitCount = 1000;
  for (uint64_t index = 1; index <= kCommitCount; ++index) {
    log->record_witnessed_commit(9, {1, index});
    run_until_idle();
  }
  EXPECT_GE(log->get_sync_count(), kCommitCount);
  EXPECT_LT(log->get_log_bytes(), kCommitCount * kDiskBlockSize / 4);
  crash_and_recover();
  EXPECT_EQ(log->get_witnessed_commits().at(9).index, kCommitCount);
}

TEST_F(LogStoreTest, RecordsCommitOfLastEntryWithoutAnotherSync) {
  std::vector<uint64_t> sync_counts;
  for (const ShardId shard : {0, 1}) {
    const uint64_t first_count = log->get_sync_count();
    append_entry(shard, 1);
    log->finish_turn();
    if (shard == 1) log->record_commit(shard, 1);
    run_until_idle();
    sync_counts.push_back(log->get_sync_count() - first_count);
  }
  EXPECT_EQ(sync_counts[0], sync_counts[1]);
  const std::vector<RecoveredReplica> replicas = crash_and_recover();
  ASSERT_EQ(replicas.size(), 2);
  EXPECT_EQ(replicas[0].committed.index, 0);
  EXPECT_EQ(replicas[1].committed.index, 1);
}

TEST_F(LogStoreTest, FillsSpareInStepWithLogAndBeforeItIsNeeded) {
  constexpr uint64_t kSegmentBytes = 8 << 20;
  settings.segment_bytes = kSegmentBytes;
  crash_and_recover();
  const std::string redo(100 << 10, 'r');
  for (uint64_t index = 1; index <= 250; ++index) {
    log->append_entry(0, {1, index}, index - 1, redo);
    run_until_idle();
    uint64_t disk_bytes = 0;
    for (const auto& [name, size] : disk.list_files()) {
      ASSERT_LE(size, kSegmentBytes) << name << " grew because no spare was ready";
      disk_bytes += size;
    }
    // A spare that was filled at once would leave two whole segments unused.
    ASSERT_LT(disk_bytes - index * redo.size(), kSegmentBytes * 3 / 2) << "index=" << index;
  }
}

TEST_F(LogStoreTest, RefusesNewerFormat) {
  edit_files([](auto& files) { files.at("identity") = "canopy_format_version=999\n"; });
  EXPECT_THAT([&] { crash_and_recover(); },
              ThrowsMessage<DiskError>(HasSubstr("format version 999")));
}

TEST_F(LogStoreTest, QuarantinesIdentityWithAnyFlippedBit) {
  wait_until_durable(log->mark_intact(0));
  const SimulatedDisk::Image original = disk.copy_image();
  for (size_t bit = 0; bit < 8 * original.at("identity").find(' '); ++bit) {
    edit_files([&](auto& files) {
      files = original;
      char& byte = files.at("identity")[bit / 8];
      byte = static_cast<char>(byte ^ (1 << (bit % 8)));
    });
    ASSERT_TRUE(crash_and_recover().empty()) << "bit=" << bit;
    ASSERT_THAT(log->get_damage_report(), HasSubstr("identity")) << "bit=" << bit;
  }
}

TEST_F(LogStoreTest, TruncatesLogDespiteIdleReplicaWithUncommittedEntry) {
  log->mark_intact(0);
  append_entry(0, 1);
  append_entry(0, 2);
  for (uint64_t index = 1; index <= 1000; ++index) {
    wait_until_durable(append_entry(1, index));
    if (log->is_checkpoint_due(0, 1)) commit_checkpoint(0, 1);
    if (log->is_checkpoint_due(1, index)) commit_checkpoint(1, index);
    ASSERT_LT(log->get_log_bytes(), 5 * settings.checkpoint_log_bytes);
  }
  const std::vector<RecoveredReplica> replicas = crash_and_recover();
  ASSERT_EQ(replicas.size(), 2);
  EXPECT_TRUE(replicas[0].is_intact);
  EXPECT_EQ(replicas[0].state.find_value(Table::kCounters, "index"), "1");
  ASSERT_EQ(replicas[0].entries.size(), 1);
  EXPECT_EQ(replicas[0].entries[0].redo, make_redo(2));
}

TEST_F(LogStoreTest, ThrottlesCheckpointUntilLogGrows) {
  settings.checkpoint_bytes_per_ms = 0;
  crash_and_recover();
  wait_until_durable(append_entry(0, 1));
  StateStore state;
  state.apply_batch(make_redo(1));
  log->begin_checkpoint(0, {1, 1});
  EXPECT_FALSE(log->is_checkpoint_throttled(0));
  log->advance_checkpoint(0, state);
  EXPECT_TRUE(log->is_checkpoint_throttled(0));
  wait_until_durable(append_entry(0, 2));
  EXPECT_FALSE(log->is_checkpoint_throttled(0));
}

// A running checkpoint that has written 1,000 KiB, which is its time budget for 99 ms.
class CheckpointPauseTest : public LogStoreTest {
 protected:
  CheckpointPauseTest() {
    settings.checkpoint_bytes_per_ms = 10'400;
    settings.checkpoint_slice_bytes = 500 << 10;
    crash_and_recover();
    wait_until_durable(append_entry(0, 1));
    for (int index = 0; index < 3000; ++index) {
      state_.put_record(Table::kCounters, std::to_string(index), std::string(1000, 'x'));
    }
    log->begin_checkpoint(0, {1, 1});
    write_frame();
  }

  void write_frame() {
    log->advance_checkpoint(0, state_);
    log->advance_checkpoint(0, state_);
  }

  void append_large_entry() {
    MutationBatch batch;
    batch.add_put(Table::kCounters, "large", std::string(32 << 10, 'x'));
    ++large_entry_count_;
    log->append_entry(1, {1, large_entry_count_}, large_entry_count_ - 1, batch.take_bytes());
  }

 private:
  StateStore state_;
  uint64_t large_entry_count_ = 0;
};

TEST_F(CheckpointPauseTest, PausesAfterLargeEntryOfAnyShard) {
  append_entry(0, 2);
  EXPECT_FALSE(log->is_checkpoint_throttled(0));
  append_large_entry();
  advance_time(19 * kMillisecond);
  EXPECT_TRUE(log->is_checkpoint_throttled(0));
  advance_time(kMillisecond);
  EXPECT_FALSE(log->is_checkpoint_throttled(0));
}

TEST_F(CheckpointPauseTest, ExcludesPausesFromTimeBudget) {
  for (int index = 0; index < 12; ++index) {
    append_large_entry();
    advance_time(10 * kMillisecond);
  }
  advance_time(10 * kMillisecond);
  write_frame();
  EXPECT_TRUE(log->is_checkpoint_throttled(0));
  advance_time(100 * kMillisecond);
  EXPECT_FALSE(log->is_checkpoint_throttled(0));
}

TEST_F(CheckpointPauseTest, FollowsLogGrowthDuringPause) {
  for (int index = 0; index < 12; ++index) append_large_entry();
  run_until_idle();
  append_large_entry();
  EXPECT_FALSE(log->is_checkpoint_throttled(0));
}

TEST_F(CheckpointPauseTest, DoesNotPauseWhenSpaceIsLow) {
  log->set_space_low(true);
  append_large_entry();
  EXPECT_FALSE(log->is_checkpoint_throttled(0));
}

TEST_F(LogStoreTest, ReportsMissingSegmentAndKeepsOtherFiles) {
  for (uint64_t index = 1; index <= 20; ++index) wait_until_durable(append_entry(0, index));
  edit_files([](auto& files) { files.erase("log-000000000002"); });
  EXPECT_TRUE(crash_and_recover().empty());
  EXPECT_THAT(log->get_damage_report(), HasSubstr("before offset 0 of log-000000000003"));
  run_until_idle();
  EXPECT_TRUE(has_quarantined_file("log-000000000003"));
}

TEST_F(LogStoreTest, CorruptCheckpointDiscardsOnlyItsReplica) {
  for (const ShardId shard : {0, 1}) {
    append_entry(shard, 1);
    commit_checkpoint(shard, 1);
  }
  edit_files([](auto& files) { files.at("checkpoint-000000000001")[35] ^= 1; });
  const std::vector<RecoveredReplica> replicas = crash_and_recover();
  ASSERT_EQ(replicas.size(), 1);
  EXPECT_EQ(replicas[0].shard, 1);
  EXPECT_THAT(log->get_damage_report(), HasSubstr("checkpoint-000000000001 is corrupt"));
  run_until_idle();
  EXPECT_TRUE(has_quarantined_file("checkpoint-000000000001"));
  const std::vector<RecoveredReplica> later_replicas = crash_and_recover();
  ASSERT_EQ(later_replicas.size(), 2);
  EXPECT_FALSE(later_replicas[0].is_intact);
  EXPECT_EQ(later_replicas[0].committed, LogPosition{});
  EXPECT_TRUE(later_replicas[0].entries.empty());
  EXPECT_EQ(later_replicas[1].committed, replicas[0].committed);
  EXPECT_EQ(log->get_damage_report(), "");
}

TEST_F(LogStoreTest, RemovesSupersededAbortedAndUncommittedCheckpoints) {
  append_entry(0, 1);
  commit_checkpoint(0, 1);
  commit_checkpoint(0, 1);
  write_checkpoint(0, {1, 1}, StateStore());
  log->abort_checkpoint(0);
  write_checkpoint(0, {1, 1}, StateStore());
  const auto list_checkpoints = [this] {
    run_until_idle();
    disk.sync_directory(DiskQueue::kBackground);
    run_until_idle();
    std::vector<int> numbers;
    for (const auto& [name, size] : disk.list_files()) {
      if (name.starts_with("checkpoint-")) numbers.push_back(name.back() - '0');
    }
    return numbers;
  };
  EXPECT_THAT(list_checkpoints(), testing::ElementsAre(2, 4));
  crash_and_recover();
  EXPECT_THAT(list_checkpoints(), testing::ElementsAre(2));
}

TEST_F(LogStoreTest, PacesSyncsAndSharesEachAmongReplicas) {
  settings.sync_interval_ns = 20 * kMillisecond;
  crash_and_recover();
  const Nanoseconds start_ns = get_monotonic_ns();
  run_until_idle();
  const uint64_t initial_sync_count = log->get_sync_count();
  for (uint64_t index = 1; index <= 10; ++index) {
    const uint64_t committed_index = 4 * (index - 1);
    for (uint64_t offset = 1; offset <= 4; ++offset) {
      log->append_entry(0, {1, committed_index + offset}, committed_index, make_redo(index));
    }
    EXPECT_GT(log->get_unsynced_bytes(), 0);
    wait_until_durable(append_entry(1, index));
    EXPECT_EQ(log->get_unsynced_bytes(), 0);
  }
  EXPECT_EQ(log->get_sync_count() - initial_sync_count, 10);
  EXPECT_EQ((get_monotonic_ns() - start_ns) / settings.sync_interval_ns, 10);
}

TEST_F(LogStoreTest, DoesNotPaceSequentialWrites) {
  settings.sync_interval_ns = 20 * kMillisecond;
  crash_and_recover();
  const Nanoseconds start_ns = get_monotonic_ns();
  for (uint64_t index = 1; index <= 10; ++index) wait_until_durable(append_entry(0, index));
  EXPECT_LT(get_monotonic_ns() - start_ns, settings.sync_interval_ns);  // In simulated time.
}

TEST_F(LogStoreTest, WriteToFullDiskIsDurableOnlyOnceThereIsSpace) {
  disk.set_full(true);
  MutationBatch batch;
  batch.add_put(Table::kEntry, "key", std::string(1 << 20, 'x'));
  const LogSequence sequence = log->append_entry(0, {1, 1}, 0, batch.take_bytes());
  run_until_idle();
  EXPECT_LT(log->get_durable_sequence(), sequence);
  disk.set_full(false);
  wait_until_durable(sequence);
  EXPECT_EQ(crash_and_recover().at(0).entries.size(), 1);
}

}  // namespace
}  // namespace canopy
