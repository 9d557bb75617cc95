// A checkpoint file: frames whose payloads are mutation batches.
#pragma once

#include <memory>

#include "storage/checkpoint_slice.h"
#include "storage/log_records.h"

namespace canopy {

// Writes one checkpoint on DiskQueue::kBackground, with a bounded number of frames in memory.
class CheckpointWriter {
 public:
  CheckpointWriter(const StorageDirectory& directory, uint64_t file_number, LogPosition start)
      : directory_(directory), reference_{file_number, 0, start} {}

  // The file exists once `file_size` is positive.
  const CheckpointReference& get_reference() const { return reference_; }
  bool is_durable() const { return scanner_.is_finished() && *pending_frame_count_ == 0; }
  LogStore::CheckpointProgress copy_slice(const StateStore& state, size_t slice_bytes);
  // As in LogStore.
  std::shared_ptr<CheckpointSlice> start_slice(size_t slice_bytes);
  void finish_slice(CheckpointSlice& slice);
  // These precede copy_slice. flush_batches returns false while too many frames are pending.
  void append_batch(std::string_view batch) { frame_.get_buffer().append(batch); }
  bool flush_batches(size_t slice_bytes);
  void set_start(LogPosition start) { reference_.start = start; }

 private:
  uint64_t get_file_seed() const;
  void write_frame();
  void write_frame(std::string frame);

  const StorageDirectory& directory_;
  CheckpointReference reference_;
  StateScanner scanner_;
  DiskFrameBuilder frame_;
  uint64_t frame_count_ = 0;
  // Shared with the completions, which outlive an aborted checkpoint.
  std::shared_ptr<size_t> pending_frame_count_ = std::make_shared<size_t>();
};

// Both are thread-safe, and throw DamageError. The first requires that the file exists.
StateStore read_checkpoint(const StorageDirectory& directory,
                           const CheckpointReference& checkpoint);
StateStore load_checkpoint(const StorageDirectory& directory,
                           const CheckpointReference& checkpoint);

}  // namespace canopy
