// The checksummed, block-aligned unit of log segments and checkpoints. See docs/disk-format.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "runtime/disk.h"

namespace canopy {

// Accumulates the payload of one frame.
class DiskFrameBuilder {
 public:
  DiskFrameBuilder();

  // The caller appends the payload to this string.
  std::string& get_buffer() { return buffer_; }
  size_t get_payload_size() const;
  // Returns the frame, which is valid only at `file_offset` of the file with `file_seed`, and
  // starts an empty one.
  std::string take_frame(uint64_t file_seed, uint64_t file_offset, uint64_t stream_offset);

 private:
  std::string buffer_;
};

struct DiskFrame {
  uint64_t stream_offset = 0;   // Total size of all earlier frames of the log or the checkpoint.
  uint64_t size = 0;            // With header and padding.
  uint64_t payload_offset = 0;  // In the file.
  std::string_view payload;
};

// Buffered reads of one file at start-up. Views are valid until the next call.
class DiskFrameReader {
 public:
  DiskFrameReader(const Disk& disk, std::string name, uint64_t file_seed)
      : disk_(disk), name_(std::move(name)), file_seed_(file_seed) {}

  // Returns std::nullopt if no valid frame starts at `file_offset`.
  std::optional<DiskFrame> read_frame(uint64_t file_offset);
  // Returns fewer than `size` bytes only at the end of the file.
  std::string_view read_bytes(uint64_t file_offset, size_t size);

 private:
  const Disk& disk_;
  std::string name_;
  uint64_t file_seed_;
  uint64_t buffer_offset_ = 0;
  std::string buffer_;
};

}  // namespace canopy
