#include "storage/log_writer.h"

namespace canopy {
namespace {

// Recovery cannot distinguish a corrupt last frame from a torn one, so after this idle time the
// writer appends an empty frame.
constexpr Nanoseconds kEmptyFrameDelayNs = 500 * kMillisecond;
constexpr Nanoseconds kPacingDurationNs = 50 * kMillisecond;

}  // namespace

LogWriter::LogWriter(const Clock& clock, Disk& disk, LogSegments& segments,
                     Nanoseconds sync_interval_ns)
    : clock_(clock), disk_(disk), segments_(segments), sync_interval_ns_(sync_interval_ns) {}

LogSequence LogWriter::add_record(const LogRecord& record) {
  append_encoded(frame_.get_buffer(), record);
  return ++last_sequence_;
}

void LogWriter::add_hint(const LogRecord& record) {
  const uint64_t previous_size = frame_.get_payload_size();
  append_encoded(frame_.get_buffer(), record);
  hint_bytes_ += frame_.get_payload_size() - previous_size;
  request_sync();
}

void LogWriter::enable_pacing() { pacing_end_ns_ = clock_.get_monotonic_ns() + kPacingDurationNs; }

void LogWriter::run_when_durable(std::function<void()> action) {
  frame_actions_.push_back(std::move(action));
}

Nanoseconds LogWriter::finish_turn() {
  const bool has_records = get_record_bytes() > 0;
  if (is_syncing_ || (!has_records && is_last_frame_empty_)) return kNoDeadline;
  const Nanoseconds due_ns = has_records
                                 ? std::min(last_sync_start_ns_ + sync_interval_ns_, pacing_end_ns_)
                                 : last_sync_start_ns_ + kEmptyFrameDelayNs;
  if (clock_.get_monotonic_ns() < due_ns) return due_ns;
  start_sync();
  return kNoDeadline;
}

void LogWriter::start_sync() {
  is_syncing_ = true;
  syncing_bytes_ = get_record_bytes();
  hint_bytes_ = 0;
  is_last_frame_empty_ = syncing_bytes_ == 0;
  last_sync_start_ns_ = clock_.get_monotonic_ns();
  segments_.write_frame(frame_);
  auto finish_sync = [this, sequence = last_sequence_,
                      actions = std::exchange(frame_actions_, {})] {
    is_syncing_ = false;
    syncing_bytes_ = 0;
    durable_sequence_ = sequence;
    ++sync_count_;
    for (const auto& action : actions) action();
    segments_.prepare_spare();
  };
  disk_.add_completion(DiskQueue::kLog, std::move(finish_sync));
}

}  // namespace canopy
