// Group commit: collects records, and writes them as one frame per sync.
#pragma once

#include <functional>
#include <vector>

#include "storage/log_records.h"

namespace canopy {

// At most one frame is unsynced, so a valid frame proves that all earlier ones were durable.
class LogWriter {
 public:
  LogWriter(const Clock& clock, Disk& disk, LogSegments& segments, Nanoseconds sync_interval_ns);

  // Whether the first frame, and thus every start-up change of the directory, is durable.
  bool is_ready() const { return sync_count_ > 0; }
  LogSequence get_durable_sequence() const { return durable_sequence_; }
  uint64_t get_unsynced_bytes() const { return syncing_bytes_ + get_record_bytes(); }
  uint64_t get_sync_count() const { return sync_count_; }
  Nanoseconds get_pending_sync_age_ns() const {
    return is_syncing_ ? clock_.get_monotonic_ns() - last_sync_start_ns_ : 0;
  }

  LogSequence add_record(const LogRecord& record);
  // For a record whose loss is harmless. It waits for the next frame, which may be the empty one.
  void add_hint(const LogRecord& record);
  // Keeps syncs `sync_interval_ns` apart for the next 50 ms. Otherwise each starts at once.
  void enable_pacing();
  // Calls `action` once the record that was just added is durable.
  void run_when_durable(std::function<void()> action);
  // Makes finish_turn write a frame soon, even an empty one.
  void request_sync() { is_last_frame_empty_ = false; }
  // Writes a frame at once, even an empty one. No sync may be in progress.
  void start_sync();
  // See LogStore::finish_turn.
  Nanoseconds finish_turn();

 private:
  uint64_t get_record_bytes() const { return frame_.get_payload_size() - hint_bytes_; }

  const Clock& clock_;
  Disk& disk_;
  LogSegments& segments_;
  Nanoseconds sync_interval_ns_;

  DiskFrameBuilder frame_;
  uint64_t hint_bytes_ = 0;  // In `frame_`.
  std::vector<std::function<void()>> frame_actions_;
  LogSequence last_sequence_ = 0;
  LogSequence durable_sequence_ = 0;
  bool is_syncing_ = false;
  bool is_last_frame_empty_ = true;
  uint64_t syncing_bytes_ = 0;
  uint64_t sync_count_ = 0;
  Nanoseconds last_sync_start_ns_ = 0;
  Nanoseconds pacing_end_ns_ = 0;
};

}  // namespace canopy
