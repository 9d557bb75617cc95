#include "replication/replica_store.h"

#include <gtest/gtest.h>

#include "model/key.h"
#include "simulation/simulated_disk.h"

namespace canopy {
namespace {

class ReplicaStoreTest : public testing::Test, public Clock {
 protected:
  Nanoseconds get_monotonic_ns() const override { return now_ns; }
  Nanoseconds get_wall_ns() const override { return now_ns; }
  Nanoseconds get_busy_ns() const override { return 0; }

  // Leaves 100 committed entries, and a finished checkpoint that also has an uncommitted one.
  void SetUp() override {
    restart_process();
    for (uint64_t index = 1; index <= 101; ++index) {
      store->commit_through(index - 1);
      LoggedStore logged(store->get_state());
      logged.put_record(Table::kPin, std::to_string(index), std::string(1000, 'x'));
      store->append_executed(1, logged.take_changes());
    }
    run_turns();
  }

  void restart_process() {
    disk.crash();
    store.reset();
    log_store.emplace(LogStoreSettings{.checkpoint_log_bytes = 1, .segment_bytes = 16 << 10}, *this,
                      disk);
    std::vector<RecoveredReplica> replicas = log_store->recover_replicas(1, 0);
    replicas.resize(1);
    store.emplace(std::move(replicas.front()), *log_store);
  }

  void run_turns() {
    for (int turn = 0; turn < 100; ++turn, now_ns += kMillisecond) {
      store->run_checkpoint();
      log_store->finish_turn();
      for (; !disk_events.empty(); disk_events.pop_front()) disk_events.front()();
    }
  }

  uint64_t count_records() const { return store->get_state().get_record_count(Table::kPin); }

  Nanoseconds now_ns = kSecond;
  std::deque<std::function<void()>> disk_events;
  SimulatedDisk disk{1,
                     [this](Nanoseconds, auto event) { disk_events.push_back(std::move(event)); }};
  std::optional<LogStore> log_store;
  std::optional<ReplicaStore> store;
};

TEST_F(ReplicaStoreTest, RecoveryIgnoresCheckpointWithUncommittedEntry) {
  restart_process();
  EXPECT_EQ(count_records(), 100);
  EXPECT_EQ(store->get_log().get_last_index(), 101);
}

TEST_F(ReplicaStoreTest, CheckpointBecomesValidWithCommit) {
  store->commit_through(101);
  run_turns();
  restart_process();
  EXPECT_EQ(count_records(), 101);
}

TEST_F(ReplicaStoreTest, CheckpointStartsAtLowSpaceAlthoughEachTurnChangesTheSize) {
  restart_process();
  store->commit_through(101);
  store->apply_committed(UINT64_MAX);
  for (uint64_t index = 102; index <= 1000; ++index, now_ns += kMillisecond) {
    LoggedStore logged(store->get_state());
    for (int key = 1; key <= 101; ++key) logged.erase_record(Table::kPin, std::to_string(key));
    logged.put_record(Table::kInode, make_record_key({"", 1}),
                      std::string(index % 2 * 4000 + 1, 'x'));
    store->append_executed(1, logged.take_changes());
    store->commit_through(index);
    store->run_checkpoint(/*free_disk_bytes=*/80 << 20, now_ns);
    log_store->finish_turn();
    for (; !disk_events.empty(); disk_events.pop_front()) disk_events.front()();
  }
  EXPECT_LT(log_store->get_log_bytes(), 1 << 20);
}

TEST_F(ReplicaStoreTest, UndoAbortsCheckpoint) {
  store->revert_uncommitted();
  ASSERT_TRUE(store->merge_excerpt({.previous = {1, 100}, .entries = {{.epoch = 2}}}, 101));
  store->apply_committed(1);
  run_turns();
  restart_process();
  EXPECT_EQ(store->get_log().get_last_position(), (LogPosition{2, 101}));
  EXPECT_EQ(count_records(), 100);
}

}  // namespace
}  // namespace canopy
