#include "fuse/object_copy.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include "fuse/data_directory.h"
#include "fuse/object_blocks.h"

namespace canopy::fuse {
namespace {

constexpr off_t kMaxCopyBytes = 64 << 20;  // Per system call, so that the progress is current.
// Smaller holes do not justify a copy through this host's memory.
constexpr off_t kMinSkippedBytes = 1 << 20;

Status copy_range(int input, int output, off_t offset, off_t end,
                  absl::FunctionRef<Status(uint64_t)> on_progress) {
  while (offset < end) {
    const size_t size = std::min(end - offset, kMaxCopyBytes);
    RETURN_IF_ERROR(get_call_status(lseek(output, offset, SEEK_SET)));
    // This can share blocks or copy on an NFS server, but not between two file systems.
    ssize_t copied_size = copy_file_range(input, &offset, output, nullptr, size, 0);
    if (copied_size < 0 && errno != EDQUOT && errno != ENOSPC)
      copied_size = sendfile(output, input, &offset, size);
    RETURN_IF_ERROR(get_call_status(copied_size));
    if (copied_size == 0) return {ESTALE};
    RETURN_IF_ERROR(on_progress(copied_size));
  }
  return {};
}

// For storage that has holes but does not report them, such as NFS before 4.2.
Status copy_nonzero_blocks(int input, int output, off_t size,
                           absl::FunctionRef<Status(uint64_t)> on_progress) {
  constexpr size_t kBlockSize = 4096;
  std::string buffer(1 << 20, '\0');
  for (off_t offset = 0; offset < size;) {
    const ssize_t count =
        pread(input, buffer.data(), std::min<size_t>(buffer.size(), size - offset), offset);
    RETURN_IF_ERROR(get_call_status(count));
    if (count == 0) return {ESTALE};
    const std::string_view bytes(buffer.data(), count);
    for (size_t begin = 0; (begin = bytes.find_first_not_of('\0', begin)) < bytes.size();) {
      const ssize_t written_count =
          pwrite(output, &bytes[begin],
                 std::min(kBlockSize - begin % kBlockSize, bytes.size() - begin), offset + begin);
      RETURN_IF_ERROR(get_call_status(written_count));
      begin += written_count;
    }
    offset += count;
    RETURN_IF_ERROR(on_progress(count));
  }
  return get_call_status(ftruncate(output, size));
}

struct Extent {
  off_t begin = 0;
  off_t end = 0;
};

// Returns std::nullopt if the file system has no FIEMAP.
std::optional<std::vector<Extent>> list_unwritten_extents(int input) {
  constexpr uint32_t kBatchCount = 256;
  std::vector<uint64_t> buffer((sizeof(fiemap) + kBatchCount * sizeof(fiemap_extent)) / 8);
  auto* const map = reinterpret_cast<fiemap*>(buffer.data());
  std::vector<Extent> extents;
  for (off_t end = 0;;) {
    map->fm_start = end;
    map->fm_length = FIEMAP_MAX_OFFSET - end;
    map->fm_extent_count = kBatchCount;
    if (ioctl(input, FS_IOC_FIEMAP, map) < 0) return std::nullopt;
    for (uint32_t index = 0; index < map->fm_mapped_extents; ++index) {
      const fiemap_extent& extent = map->fm_extents[index];
      end = static_cast<off_t>(extent.fe_logical + extent.fe_length);
      if ((extent.fe_flags & FIEMAP_EXTENT_UNWRITTEN) != 0)
        extents.push_back({static_cast<off_t>(extent.fe_logical), end});
      if ((extent.fe_flags & FIEMAP_EXTENT_LAST) != 0) return extents;
    }
    if (map->fm_mapped_extents < kBatchCount) return extents;
  }
}

// Assigns the allocated bytes of `input` that hold no data to its first holes, and the rest to the
// range after its end.
std::vector<Extent> estimate_unwritten_extents(int input, const ObjectState& state) {
  constexpr off_t kBlockSize = 4096;
  const auto size = static_cast<off_t>(state.size);
  const off_t rounded_size = (size + kBlockSize - 1) / kBlockSize * kBlockSize;
  off_t unwritten_size = static_cast<off_t>(state.block_count * 512) - rounded_size;
  std::vector<Extent> extents;
  for (off_t end = 0; end < size;) {
    const off_t begin = lseek(input, end, SEEK_HOLE);
    if (begin < 0 || begin >= size) break;
    end = lseek(input, begin, SEEK_DATA);
    if (end <= begin) end = rounded_size;
    extents.push_back({begin, end});
    unwritten_size += end - begin;
  }
  extents.push_back({rounded_size, std::numeric_limits<off_t>::max()});
  for (Extent& extent : extents) {
    extent.end = extent.begin + std::clamp<off_t>(unwritten_size, 0, extent.end - extent.begin);
    unwritten_size -= extent.end - extent.begin;
  }
  return extents;
}

Status allocate_extent(int output, int mode, off_t begin, off_t end) {
  if (begin >= end || fallocate(output, mode, begin, end - begin) == 0 || errno == EOPNOTSUPP)
    return {};
  return get_call_status(-1);
}

}  // namespace

Status copy_preallocation(int input, int output) {
  ASSIGN_OR_RETURN(input_state, read_object_state(input));
  ASSIGN_OR_RETURN(output_state, read_object_state(output));
  const auto size = static_cast<off_t>(output_state.size);
  std::optional<std::vector<Extent>> extents = list_unwritten_extents(input);
  if (!extents) extents = estimate_unwritten_extents(input, input_state);
  const bool copies_past_end = may_reserve_past_end(input);
  for (const auto& [begin, end] : *extents) {
    RETURN_IF_ERROR(allocate_extent(output, 0, begin, std::min(end, size)));
    if (copies_past_end)
      RETURN_IF_ERROR(allocate_extent(output, FALLOC_FL_KEEP_SIZE, std::max(begin, size), end));
  }
  return {};
}

Status copy_contents(int input, int output, uint64_t size,
                     absl::FunctionRef<Status(uint64_t size)> on_progress) {
  const auto total_size = static_cast<off_t>(size);
  for (off_t end = 0; end < total_size;) {
    const off_t begin = lseek(input, end, SEEK_DATA);
    if (begin < 0 && errno == ENXIO) return get_call_status(ftruncate(output, total_size));
    RETURN_IF_ERROR(get_call_status(begin));
    end = lseek(input, begin, SEEK_HOLE);
    if (end < 0 && errno == ENXIO) return {ESTALE};
    RETURN_IF_ERROR(get_call_status(end));
    if (struct stat attributes{}; begin == 0 && end >= total_size &&
                                  fstat(input, &attributes) == 0 &&
                                  attributes.st_blocks * 512 + kMinSkippedBytes < total_size)
      return copy_nonzero_blocks(input, output, total_size, on_progress);
    end = std::min(end, total_size);
    if (end <= begin) return {ESTALE};
    RETURN_IF_ERROR(copy_range(input, output, begin, end, on_progress));
  }
  return {};
}

}  // namespace canopy::fuse
