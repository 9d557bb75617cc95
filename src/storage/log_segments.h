// The files of the log: rotation, preallocation and recycling.
#pragma once

#include <deque>
#include <optional>

#include "storage/storage_directory.h"

namespace canopy {

// The total size of all earlier frames of the log, removed ones included.
using LogOffset = uint64_t;

struct LogSegment {
  uint64_t number = 0;
  uint64_t file_size = 0;
  uint64_t capacity = 0;  // The log moves to the next segment at about this file offset.
  LogOffset start = 0;    // Of file offset 0. Not set in a spare segment.
};

struct LogLayout {
  std::deque<LogSegment> used;    // In log order. Empty in a new directory.
  std::deque<LogSegment> spares;  // Files without a valid frame, numbered above the used ones.
  LogOffset end = 0;
};

// A commit never waits for a spare segment: until one is ready, the current segment grows.
class LogSegments {
 public:
  // Keeps released segments for reuse while the spare ones total less than `max_spare_bytes`.
  LogSegments(const StorageDirectory& directory, LogLayout layout, uint64_t segment_bytes,
              uint64_t max_spare_bytes);

  LogOffset get_end() const { return layout_.end; }
  // The start of the segment that receives the next frame.
  LogOffset get_current_start() const { return layout_.used.back().start; }
  uint64_t get_file_bytes() const;

  // Takes a frame from `builder`, and writes and syncs it on DiskQueue::kLog.
  void write_frame(DiskFrameBuilder& builder);
  // Starts or continues to create a spare segment on DiskQueue::kBackground if there is none. Call
  // it after each frame: the spare is filled in step with the use of the current segment.
  void prepare_spare();
  // Recycles or removes the segments that end at or before `offset`.
  void release_segments(LogOffset offset);
  // Removes all finished spare segments but the first.
  void remove_extra_spares();

 private:
  // Writes zeros from the end of the file up to its capacity, then publishes the segment. Stores it
  // in `paused_spare_` instead while it is ahead of the log.
  void fill_spare(LogSegment segment);
  bool is_fill_ahead(const LogSegment& spare) const;
  // Renames the file `name` to the next segment number, and makes it a spare once that is durable.
  void publish_spare(const std::string& name, LogSegment segment);

  // What every frame of one segment shares. Computing it for each would take 0.5% of the CPU time.
  struct SegmentFile {
    uint64_t number = 0;
    std::string name;
    uint64_t seed = 0;
  };

  const StorageDirectory& directory_;
  Disk& disk_;
  LogLayout layout_;
  uint64_t segment_bytes_;
  uint64_t max_spare_bytes_;
  uint64_t last_number_ = 0;
  size_t pending_spare_count_ = 0;  // Includes `paused_spare_`.
  std::optional<LogSegment> paused_spare_;
  std::optional<SegmentFile> written_file_;  // Of the last frame.
};

}  // namespace canopy
