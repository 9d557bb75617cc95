// Random records, checkpoints and crashes. Every recovery must yield a state of the model between
// the last durable record and the last added one.
#include <gtest/gtest.h>

#include "unit/storage/log_store_harness.h"
#include "unit/storage/reference_store.h"

namespace canopy {
namespace {

constexpr ShardId kShardCount = 3;

struct ModelEntry {
  Epoch epoch = 0;
  std::string_view redo;
};

struct ModelReplica {
  LogPosition get_position(uint64_t index) const {
    return {index == 0 ? 0 : entries[index - 1].epoch, index};
  }

  StateStore build_state() const {
    StateStore state;
    for (size_t index = 0; index < committed_index; ++index) state.apply_batch(entries[index].redo);
    return state;
  }

  bool is_equal_to(const RecoveredReplica& replica) const {
    const auto is_same_entry = [](const ModelEntry& expected, const RecoveredEntry& actual) {
      return expected.epoch == actual.epoch && expected.redo == actual.redo;
    };
    return replica.is_intact == is_intact && replica.committed == get_position(committed_index) &&
           std::equal(entries.begin() + committed_index, entries.end(), replica.entries.begin(),
                      replica.entries.end(), is_same_entry) &&
           copy_contents(replica.state) == copy_contents(build_state());
  }

  bool is_intact = false;
  uint64_t committed_index = 0;
  std::vector<ModelEntry> entries;  // From index 1.
};
using Model = std::array<ModelReplica, kShardCount>;

class CrashScenario {
 public:
  explicit CrashScenario(uint64_t seed) : harness_(seed), random_(seed) {
    harness_.settings = {.checkpoint_log_bytes = 1 + draw_number(100'000),
                         .checkpoint_slice_bytes = 1 + draw_number(2000),
                         .segment_bytes = 1 + draw_number(40'000),
                         .sync_interval_ns = static_cast<Nanoseconds>(draw_number(kMillisecond))};
    harness_.crash_and_recover();
  }

  void run_operations() {
    const uint64_t active_shard_count = 1 + draw_number(kShardCount);
    for (uint64_t count = draw_number(draw_number(3) == 0 ? 20 : 800); count > 0; --count) {
      const auto shard = static_cast<ShardId>(draw_number(active_shard_count));
      const uint64_t choice = draw_number(400);
      if (choice == 0) remove_replica(shard);
      if (choice == 1) install_transferred_state(shard);
      if (choice >= 2 && choice < 6) mark_intact(shard);
      if (choice >= 6 && choice < 80) append_entry(shard);
      if (choice >= 80) harness_.run_step();
      advance_checkpoint(static_cast<ShardId>(draw_number(kShardCount)));
    }
  }

  void crash_and_verify(bool is_damage_allowed) {
    const auto first_candidate = std::prev(history_.upper_bound(get_log().get_durable_sequence()));
    std::array<RecoveredReplica, kShardCount> recovered;
    std::array<bool, kShardCount> is_present = {};
    for (RecoveredReplica& replica : harness_.crash_and_recover()) {
      is_present[replica.shard] = true;
      std::swap(recovered[replica.shard], replica);
    }
    const bool is_damaged = !get_log().get_damage_report().empty();
    ASSERT_TRUE(is_damage_allowed || !is_damaged) << get_log().get_damage_report();
    for (auto candidate = first_candidate; candidate != history_.end(); ++candidate) {
      model_ = candidate->second;
      for (ShardId shard = 0; shard < kShardCount; ++shard) {
        if (is_damaged && !is_present[shard]) model_[shard] = {};
      }
      if (std::equal(model_.begin(), model_.end(), recovered.begin(),
                     std::mem_fn(&ModelReplica::is_equal_to))) {
        history_ = {{0, model_}};
        for (ShardId shard = 0; shard < kShardCount; ++shard) {
          live_[shard] = {std::move(recovered[shard].state)};
        }
        return;
      }
    }
    FAIL() << "the recovered replicas match no prefix that includes the durable records";
  }

  // Also crashes during the quarantine.
  void corrupt_and_verify() {
    harness_.run_until_idle();
    harness_.disk.corrupt_block();
    for (int count = 0; count < 2; ++count) {
      crash_and_verify(true);
      for (uint64_t step_count = draw_number(30); step_count > 0; --step_count) harness_.run_step();
    }
    harness_.run_until_idle();
  }

 private:
  struct LiveReplica {
    StateStore state;
    bool has_running_checkpoint = false;
  };

  uint64_t draw_number(uint64_t limit) { return random_() % limit; }
  LogStore& get_log() const { return *harness_.log; }

  ModelEntry draw_entry() {
    MutationBatch batch;
    for (uint64_t count = draw_number(4); count > 0; --count) {
      const Table table = draw_number(2) == 0 ? Table::kRetry : Table::kParked;
      const std::string key = std::to_string(draw_number(40));
      const uint64_t choice = draw_number(100);
      const size_t padding_size = draw_number(choice == 99 ? 50'000 : 300);
      if (choice < 5) batch.add_erase_range(Table::kParked, key, key + "5");
      if (choice >= 5 && choice < 30) batch.add_erase(table, key);
      if (choice >= 30)
        batch.add_put(table, key, encode(random_(), std::string(padding_size, 'v')));
    }
    epoch_ += draw_number(2);
    return {epoch_, redo_buffers_.emplace_back(batch.take_bytes())};
  }

  void commit_entries(ShardId shard) {
    ModelReplica& replica = model_[shard];
    for (uint64_t count = draw_number(replica.entries.size() - replica.committed_index + 1);
         count > 0; --count) {
      live_[shard].state.apply_batch(replica.entries[replica.committed_index++].redo);
    }
  }

  void append_entry(ShardId shard) {
    ModelReplica& replica = model_[shard];
    commit_entries(shard);
    while (replica.entries.size() > replica.committed_index && draw_number(4) == 0) {
      replica.entries.pop_back();
    }
    const ModelEntry& entry = replica.entries.emplace_back(draw_entry());
    history_[get_log().append_entry(shard, {entry.epoch, replica.entries.size()},
                                    replica.committed_index, entry.redo)] = model_;
  }

  void mark_intact(ShardId shard) {
    model_[shard].is_intact = true;
    history_[get_log().mark_intact(shard)] = model_;
  }

  void remove_replica(ShardId shard) {
    model_[shard] = {};
    get_log().dispose_state(std::exchange(live_[shard], {}).state);
    history_[get_log().remove_replica(shard)] = model_;
  }

  void install_transferred_state(ShardId shard) {
    ModelReplica& replica = model_[shard];
    replica.entries.resize(draw_number(50));
    for (ModelEntry& entry : replica.entries) entry = draw_entry();
    replica.committed_index = replica.entries.size();
    live_[shard] = {replica.build_state()};
    get_log().abort_checkpoint(shard);
    harness_.write_checkpoint(shard, replica.get_position(replica.committed_index),
                              live_[shard].state);
    history_[get_log().install_checkpoint(shard)] = model_;
  }

  void advance_checkpoint(ShardId shard) {
    const ModelReplica& replica = model_[shard];
    LiveReplica& live = live_[shard];
    if (get_log().is_checkpoint_due(shard, replica.committed_index)) {
      get_log().begin_checkpoint(shard, replica.get_position(replica.committed_index));
      live.has_running_checkpoint = true;
    }
    if (live.has_running_checkpoint && get_log().advance_checkpoint(shard, live.state) ==
                                           LogStore::CheckpointProgress::kFinished) {
      live.has_running_checkpoint = false;
      if (draw_number(4) == 0) commit_entries(shard);
      history_[get_log().commit_checkpoint(shard, replica.committed_index)] = model_;
    }
  }

  LogStoreHarness harness_;
  std::mt19937_64 random_;
  Epoch epoch_ = 1;
  std::deque<std::string> redo_buffers_;
  Model model_;
  std::map<LogSequence, Model> history_ = {{0, {}}};  // The model after each record.
  std::array<LiveReplica, kShardCount> live_;
};

// --gtest_random_seed=N selects another set of seeds.
void run_scenarios(const std::function<void(CrashScenario&)>& inject_fault) {
  constexpr uint64_t kSeedCount = 300;
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kSeedCount;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    CrashScenario scenario(seed);
    for (int round = 0; round < 12; ++round) {
      scenario.run_operations();
      ASSERT_NO_FATAL_FAILURE(inject_fault(scenario));
    }
  }
}

TEST(LogStoreCrashTest, RecoversEveryDurableRecordAndReportsNoDamage) {
  run_scenarios([](CrashScenario& scenario) { scenario.crash_and_verify(false); });
}

TEST(LogStoreCrashTest, CorruptBlockIsHarmlessOrReported) {
  run_scenarios([](CrashScenario& scenario) { scenario.corrupt_and_verify(); });
}

}  // namespace
}  // namespace canopy
