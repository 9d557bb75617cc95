#include "storage/log_segments.h"

#include "runtime/trace_point.h"
#include "storage/byte_strings.h"

namespace canopy {
namespace {

// Capacities double from this, so an idle server uses little space.
constexpr uint64_t kInitialCapacity = 1 << 20;
constexpr uint64_t kFillWriteSize = 256 << 10;
// A spare is filled this far ahead of the log. Filling it at once would saturate the device and
// delay commits. See journal/commit-latency.md.
constexpr uint64_t kFillLeadSize = 2 << 20;
constexpr const char* kTemporarySegmentName = "log.tmp";

std::string get_name(const LogSegment& segment) {
  return make_file_name(DataFileKind::kSegment, segment.number);
}

}  // namespace

LogSegments::LogSegments(const StorageDirectory& directory, LogLayout layout,
                         uint64_t segment_bytes, uint64_t max_spare_bytes)
    : directory_(directory),
      disk_(directory.get_disk()),
      layout_(std::move(layout)),
      segment_bytes_(round_up(segment_bytes, kDiskBlockSize)),
      max_spare_bytes_(max_spare_bytes) {
  if (layout_.used.empty()) layout_.used.push_back({.number = kFirstFileNumber});
  last_number_ = (layout_.spares.empty() ? layout_.used : layout_.spares).back().number;
}

uint64_t LogSegments::get_file_bytes() const {
  uint64_t bytes = 0;
  for (const LogSegment& segment : layout_.used) bytes += segment.file_size;
  for (const LogSegment& segment : layout_.spares) bytes += segment.file_size;
  return bytes;
}

void LogSegments::write_frame(DiskFrameBuilder& builder) {
  LogSegment& segment = layout_.used.back();
  if (!written_file_ || written_file_->number != segment.number) {
    written_file_ = {segment.number, get_name(segment),
                     directory_.get_file_seed(DataFileKind::kSegment, segment.number)};
  }
  const uint64_t file_offset = layout_.end - segment.start;
  std::string frame = builder.take_frame(written_file_->seed, file_offset, layout_.end);
  const uint64_t frame_size = frame.size();
  disk_.write_durably(DiskQueue::kLog, written_file_->name, file_offset, std::move(frame));
  if (segment.file_size == 0) disk_.sync_directory(DiskQueue::kLog);
  segment.file_size = std::max(segment.file_size, file_offset + frame_size);
  layout_.end += frame_size;

  const bool has_space_for_equal_frame = file_offset + 2 * frame_size <= segment.capacity;
  if (has_space_for_equal_frame || layout_.spares.empty()) return;
  layout_.used.emplace_back(layout_.spares.front()).start = layout_.end;
  layout_.spares.pop_front();
}

void LogSegments::prepare_spare() {
  if (const auto spare = std::exchange(paused_spare_, std::nullopt)) return fill_spare(*spare);
  if (!layout_.spares.empty() || pending_spare_count_ > 0) return;
  ++pending_spare_count_;
  const uint64_t capacity =
      std::min(segment_bytes_, std::max(kInitialCapacity, 2 * layout_.used.back().capacity));
  fill_spare({.capacity = capacity});
}

void LogSegments::release_segments(LogOffset offset) {
  for (; layout_.used.size() > 1 && layout_.used[1].start <= offset; layout_.used.pop_front()) {
    const LogSegment& segment = layout_.used.front();
    const uint64_t spare_bytes = (layout_.spares.size() + pending_spare_count_) * segment_bytes_;
    mark_trace_point("storage.segment_released");
    if (spare_bytes < max_spare_bytes_ && segment.file_size > segment_bytes_ / 2 &&
        segment.file_size <= 2 * segment_bytes_) {
      ++pending_spare_count_;
      publish_spare(get_name(segment),
                    {.file_size = segment.file_size, .capacity = segment_bytes_});
    } else {
      disk_.remove_file(DiskQueue::kBackground, get_name(segment));
    }
  }
}

void LogSegments::remove_extra_spares() {
  for (; layout_.spares.size() > 1; layout_.spares.pop_back())
    disk_.remove_file(DiskQueue::kBackground, get_name(layout_.spares.back()));
}

bool LogSegments::is_fill_ahead(const LogSegment& spare) const {
  const LogSegment& current = layout_.used.back();
  const uint64_t used_size = layout_.end - current.start;
  return used_size < current.capacity &&
         spare.file_size >= kFillLeadSize + spare.capacity * used_size / current.capacity;
}

void LogSegments::fill_spare(LogSegment segment) {
  if (segment.file_size == segment.capacity) {
    disk_.sync_file(DiskQueue::kBackground, kTemporarySegmentName);
    return publish_spare(kTemporarySegmentName, segment);
  }
  if (is_fill_ahead(segment)) {
    paused_spare_ = segment;
    return;
  }
  const uint64_t size = std::min(kFillWriteSize, segment.capacity - segment.file_size);
  disk_.write_file(DiskQueue::kBackground, kTemporarySegmentName, segment.file_size,
                   std::string(size, '\0'));
  segment.file_size += size;
  disk_.add_completion(DiskQueue::kBackground, [this, segment] { fill_spare(segment); });
}

void LogSegments::publish_spare(const std::string& name, LogSegment segment) {
  segment.number = ++last_number_;
  disk_.rename_file(DiskQueue::kBackground, name, get_name(segment));
  disk_.sync_directory(DiskQueue::kBackground);
  disk_.add_completion(DiskQueue::kBackground, [this, segment] {
    --pending_spare_count_;
    layout_.spares.push_back(segment);
  });
}

}  // namespace canopy
