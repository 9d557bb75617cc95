// A LogStore in a real directory, with its own event loop.
#pragma once

#include "io/event_loop.h"
#include "io/file_disk.h"
#include "storage/log_store.h"

namespace canopy {

class FileLog final : private Process {
 public:
  FileLog(const std::filesystem::path& directory, const LogStoreSettings& settings)
      : disk(directory, [this](std::function<void()> task) { loop.post(std::move(task)); }),
        log(settings, loop.get_clock(), disk),
        replicas(log.recover_replicas(1, 0)) {}

  // Calls `run_turn` in each turn until it returns false. `needs_next_turn` starts false; setting
  // it requests another turn at once.
  void run_while(std::function<bool(bool& needs_next_turn)> run_turn) {
    run_turn_ = std::move(run_turn);
    loop.run(*this);
  }

  void wait_until_durable(LogSequence sequence) {
    run_while([&](bool&) { return log.get_durable_sequence() < sequence; });
  }

  void write_checkpoint(ShardId shard, LogPosition start, const StateStore& state) {
    log.begin_checkpoint(shard, start);
    run_while([&](bool& needs_next_turn) {
      const auto progress = log.advance_checkpoint(shard, state);
      needs_next_turn = progress == LogStore::CheckpointProgress::kCopying;
      return progress != LogStore::CheckpointProgress::kFinished;
    });
  }

  EventLoop loop;
  FileDisk disk;
  LogStore log;
  std::vector<RecoveredReplica> replicas;

 private:
  void handle_message(const Peer&, std::string_view) override {}
  void handle_disconnect(NodeId, std::string_view) override {}
  Nanoseconds finish_turn() override {
    bool needs_next_turn = false;
    if (!run_turn_(needs_next_turn)) loop.stop();
    const Nanoseconds deadline_ns = log.finish_turn();
    return needs_next_turn ? 0 : deadline_ns;
  }

  std::function<bool(bool&)> run_turn_;
};

}  // namespace canopy
