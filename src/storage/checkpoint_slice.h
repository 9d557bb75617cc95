// A part of a checkpoint that another thread than the event loop can copy.
#pragma once

#include <atomic>

#include "storage/disk_frame.h"
#include "storage/state_scanner.h"

namespace canopy {

// One whole frame of a checkpoint file. It refers to nothing, so it can outlive its checkpoint.
struct CheckpointSlice {
  // Does nothing the second time. The caller has `state` and this object to itself.
  void copy_records(const StateStore& state) {
    if (is_copied) return;
    builder.get_buffer().append(scanner.read_batch(state, max_bytes));
    frame = builder.take_frame(file_seed, file_offset, file_offset);
    is_copied = true;
  }

  StateScanner scanner;
  DiskFrameBuilder builder;
  size_t max_bytes = 0;
  uint64_t file_seed = 0;
  uint64_t file_offset = 0;
  std::string frame;
  std::atomic<bool> is_copied = false;  // Any thread may read it.
};

}  // namespace canopy
