#include "fuse/object_copy.h"

#include <sys/sendfile.h>

#include "fuse/data_directory.h"

namespace canopy::fuse {
namespace {

constexpr off_t kMaxCopyBytes = 64 << 20;  // Per system call, so that the progress is current.

Status copy_range(int input, int output, off_t offset, off_t end,
                  absl::FunctionRef<Status(uint64_t)> on_progress) {
  while (offset < end) {
    const size_t size = std::min(end - offset, kMaxCopyBytes);
    RETURN_IF_ERROR(get_call_status(lseek(output, offset, SEEK_SET)));
    // This can share blocks or copy on an NFS server, but not between two file systems.
    ssize_t copied_size = copy_file_range(input, &offset, output, nullptr, size, 0);
    if (copied_size < 0) copied_size = sendfile(output, input, &offset, size);
    RETURN_IF_ERROR(get_call_status(copied_size));
    if (copied_size == 0) return {ESTALE};
    RETURN_IF_ERROR(on_progress(copied_size));
  }
  return {};
}

}  // namespace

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
    end = std::min(end, total_size);
    if (end <= begin) return {ESTALE};
    RETURN_IF_ERROR(copy_range(input, output, begin, end, on_progress));
  }
  return {};
}

}  // namespace canopy::fuse
