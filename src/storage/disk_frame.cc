#include "storage/disk_frame.h"

#include "storage/byte_strings.h"

namespace canopy {
namespace {

constexpr size_t kReadAheadSize = 4 << 20;

struct FrameHeader {
  uint64_t header_checksum = 0;
  uint64_t stream_offset = 0;
  uint64_t payload_size = 0;
  uint64_t payload_checksum = 0;
};

uint64_t compute_header_checksum(const FrameHeader& header, uint64_t seed) {
  return compute_checksum(view_object_bytes(header).substr(sizeof(header.header_checksum)), seed);
}

}  // namespace

DiskFrameBuilder::DiskFrameBuilder() : buffer_(sizeof(FrameHeader), '\0') {}

size_t DiskFrameBuilder::get_payload_size() const { return buffer_.size() - sizeof(FrameHeader); }

std::string DiskFrameBuilder::take_frame(uint64_t file_seed, uint64_t file_offset,
                                         uint64_t stream_offset) {
  const std::string_view payload = std::string_view(buffer_).substr(sizeof(FrameHeader));
  FrameHeader header = {0, stream_offset, payload.size(), compute_checksum(payload, 0)};
  header.header_checksum = compute_header_checksum(header, file_seed + file_offset);
  view_object_bytes(header).copy(buffer_.data(), sizeof(header));
  buffer_.resize(round_up(buffer_.size(), kDiskBlockSize));
  std::string frame = std::move(buffer_);
  buffer_.assign(sizeof(FrameHeader), '\0');
  buffer_.reserve(frame.size() + frame.size() / 4);
  return frame;
}

std::optional<DiskFrame> DiskFrameReader::read_frame(uint64_t file_offset) {
  const std::string_view header_bytes = read_bytes(file_offset, sizeof(FrameHeader));
  if (header_bytes.size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = load_unaligned<FrameHeader>(header_bytes.data());
  if (header.header_checksum != compute_header_checksum(header, file_seed_ + file_offset)) {
    return std::nullopt;
  }
  const uint64_t payload_offset = file_offset + sizeof(header);
  const std::string_view payload = read_bytes(payload_offset, header.payload_size);
  if (header.payload_checksum != compute_checksum(payload, 0)) return std::nullopt;
  return DiskFrame{header.stream_offset, round_up(sizeof(header) + payload.size(), kDiskBlockSize),
                   payload_offset, payload};
}

std::string_view DiskFrameReader::read_bytes(uint64_t file_offset, size_t size) {
  if (file_offset < buffer_offset_ || file_offset + size > buffer_offset_ + buffer_.size()) {
    buffer_offset_ = file_offset;
    buffer_ = disk_.read_file(name_, file_offset, size + kReadAheadSize);
  }
  return std::string_view(buffer_).substr(file_offset - buffer_offset_, size);
}

}  // namespace canopy
