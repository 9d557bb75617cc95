#include "storage/checkpoint_file.h"

#include <fmt/core.h>

#include "base/check.h"

namespace canopy {
namespace {

constexpr size_t kSlicesPerFrame = 2;
constexpr size_t kMaxPendingFrameCount = 8;
constexpr uint64_t kFramesPerSync = 16;  // Bounds the unsynced data that a log sync may wait for.

}  // namespace

LogStore::CheckpointProgress CheckpointWriter::copy_slice(const StateStore& state,
                                                          size_t slice_bytes) {
  using Progress = LogStore::CheckpointProgress;
  if (is_durable()) return Progress::kFinished;
  if (scanner_.is_finished() || *pending_frame_count_ == kMaxPendingFrameCount) {
    return Progress::kWaiting;
  }
  frame_.get_buffer().append(scanner_.read_batch(state, slice_bytes));
  if (scanner_.is_finished() || frame_.get_payload_size() >= kSlicesPerFrame * slice_bytes) {
    write_frame();
  }
  return Progress::kCopying;
}

std::shared_ptr<CheckpointSlice> CheckpointWriter::start_slice(size_t slice_bytes) {
  if (scanner_.is_finished() || *pending_frame_count_ == kMaxPendingFrameCount) return nullptr;
  auto slice = std::make_shared<CheckpointSlice>();
  slice->scanner = scanner_;
  std::swap(slice->builder, frame_);
  slice->max_bytes = kSlicesPerFrame * slice_bytes;
  slice->file_seed = get_file_seed();
  slice->file_offset = reference_.file_size;
  return slice;
}

void CheckpointWriter::finish_slice(CheckpointSlice& slice) {
  CHECK_INVARIANT(slice.is_copied && slice.file_offset == reference_.file_size,
                  "file_offset={} file_size={}", slice.file_offset, reference_.file_size);
  scanner_ = slice.scanner;
  write_frame(std::move(slice.frame));
}

bool CheckpointWriter::flush_batches(size_t slice_bytes) {
  if (frame_.get_payload_size() < kSlicesPerFrame * slice_bytes) return true;
  if (*pending_frame_count_ == kMaxPendingFrameCount) return false;
  write_frame();
  return true;
}

uint64_t CheckpointWriter::get_file_seed() const {
  return directory_.get_file_seed(DataFileKind::kCheckpoint, reference_.file_number);
}

void CheckpointWriter::write_frame() {
  write_frame(frame_.take_frame(get_file_seed(), reference_.file_size, reference_.file_size));
}

void CheckpointWriter::write_frame(std::string frame) {
  Disk& disk = directory_.get_disk();
  const std::string name = make_file_name(DataFileKind::kCheckpoint, reference_.file_number);
  const uint64_t offset = reference_.file_size;
  reference_.file_size += frame.size();
  disk.write_file(DiskQueue::kBackground, name, offset, std::move(frame));
  if (++frame_count_ % kFramesPerSync == 0 || scanner_.is_finished()) {
    disk.sync_file(DiskQueue::kBackground, name);
  }
  if (scanner_.is_finished()) disk.sync_directory(DiskQueue::kBackground);
  ++*pending_frame_count_;
  disk.add_completion(DiskQueue::kBackground, [count = pending_frame_count_] { --*count; });
}

StateStore read_checkpoint(const StorageDirectory& directory,
                           const CheckpointReference& checkpoint) {
  StateStore state;
  const std::string name = make_file_name(DataFileKind::kCheckpoint, checkpoint.file_number);
  DiskFrameReader reader = directory.open_file(DataFileKind::kCheckpoint, checkpoint.file_number);
  for (uint64_t offset = 0; offset < checkpoint.file_size;) {
    const std::optional<DiskFrame> frame = reader.read_frame(offset);
    if (!frame) throw DamageError(fmt::format("{} is corrupt at offset {}", name, offset));
    state.apply_batch(frame->payload);
    offset += frame->size;
  }
  return state;
}

StateStore load_checkpoint(const StorageDirectory& directory,
                           const CheckpointReference& checkpoint) {
  if (checkpoint.file_number == 0) return {};
  if (!directory.list_files(DataFileKind::kCheckpoint).contains(checkpoint.file_number)) {
    throw DamageError(fmt::format(
        "{} is missing", make_file_name(DataFileKind::kCheckpoint, checkpoint.file_number)));
  }
  return read_checkpoint(directory, checkpoint);
}

}  // namespace canopy
