// A LogStore on a SimulatedDisk, driven in virtual time.
#pragma once

#include <map>

#include "simulation/simulated_disk.h"
#include "storage/log_store.h"

namespace canopy {

class LogStoreHarness : public Clock {
 public:
  static constexpr uint64_t kClusterId = 77;
  static constexpr ServerId kServer = 5;

  explicit LogStoreHarness(uint64_t seed)
      : disk(seed, [this](Nanoseconds delay_ns, std::function<void()> event) {
          events_.emplace(now_ns_ + delay_ns, std::move(event));
        }) {}

  Nanoseconds get_monotonic_ns() const override { return now_ns_; }
  Nanoseconds get_wall_ns() const override { return now_ns_; }
  Nanoseconds get_busy_ns() const override { return 0; }
  void advance_time(Nanoseconds duration_ns) { now_ns_ += duration_ns; }

  std::vector<RecoveredReplica> crash_and_recover(uint64_t cluster_id = kClusterId,
                                                  ServerId server = kServer) {
    disk.crash();
    events_.clear();
    now_ns_ += kSecond;
    log = std::make_unique<LogStore>(settings, *this, disk);
    return log->recover_replicas(cluster_id, server);
  }

  // Finishes a turn and advances to the next disk event or deadline. Returns false if there is
  // none.
  bool run_step() {
    const Nanoseconds deadline_ns = log->finish_turn();
    if (!events_.empty() && events_.begin()->first <= deadline_ns) {
      const auto event = events_.extract(events_.begin());
      now_ns_ = event.key();
      event.mapped()();
      return true;
    }
    if (deadline_ns == INT64_MAX) return false;
    now_ns_ = std::max(now_ns_, deadline_ns);
    return true;
  }

  void run_until_idle() {
    while (run_step()) {
    }
  }

  void wait_until_durable(LogSequence sequence) {
    while (log->get_durable_sequence() < sequence) {
      CHECK_INVARIANT(run_step(), "sequence={} never becomes durable", sequence);
    }
  }

  void write_checkpoint(ShardId shard, LogPosition start, const StateStore& state) {
    log->begin_checkpoint(shard, start);
    while (log->advance_checkpoint(shard, state) != LogStore::CheckpointProgress::kFinished) {
      run_step();
    }
  }

  LogStoreSettings settings = {
      .checkpoint_log_bytes = 64 << 10, .checkpoint_slice_bytes = 1000, .segment_bytes = 16 << 10};
  SimulatedDisk disk;
  std::unique_ptr<LogStore> log;

 private:
  Nanoseconds now_ns_ = 0;
  std::multimap<Nanoseconds, std::function<void()>> events_;
};

}  // namespace canopy
