#include "fuse/kernel/description_size.h"

#include <fmt/core.h>
#include <sys/sysmacros.h>

#include "fuse/kernel/handlers.h"

namespace canopy::fuse {
namespace {

// An O_PATH descriptor of the request's inode. Not open unless the caller is known to be in lseek.
FileDescriptor open_seek_target(KernelRequest& request, uint64_t inode_number) {
  const std::optional<int> descriptor = read_seek_descriptor(request.get_thread());
  if (!descriptor) return {};
  const std::string path = fmt::format("/proc/{}/fd/{}", request.get_thread(), *descriptor);
  FileDescriptor target(open(path.c_str(), O_PATH | O_CLOEXEC));
  // Another thread of the caller may have replaced the descriptor.
  struct statx state {};
  if (statx(target.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &state) < 0 ||
      makedev(state.stx_dev_major, state.stx_dev_minor) != get_connection(request.native).device ||
      state.stx_ino != inode_number) {
    return {};
  }
  return target;
}

// No notification lowers the kernel's size, so the mount causes getattr requests of its own until
// the kernel has applied a reply.
Status lower_kernel_size(KernelRequest& request, OpenFile& file) {
  const std::optional<uint64_t> shrink_count = file.pages.get_unconfirmed_shrink_count();
  if (!shrink_count) return {};
  const FileDescriptor target = open_seek_target(request, file.get_inode_number());
  if (!target.is_open()) return {};
  request.discard_outstanding_attributes(file.get_inode_number());
  const auto read_size = [&](int flags) -> Result<uint64_t> {
    struct statx state {};
    RETURN_IF_ERROR(
        get_call_status(statx(target.get(), "", AT_EMPTY_PATH | flags, STATX_SIZE, &state)));
    return state.stx_size;
  };
  while (!file.is_lost()) {
    ASSIGN_OR_RETURN(kernel_size, read_size(AT_STATX_DONT_SYNC));
    if (file.pages.confirm_shrinks(*shrink_count, kernel_size)) return {};
    if (request.is_interrupted(/*is_repeatable=*/true)) return {EINTR};
    RETURN_IF_ERROR(read_size(AT_STATX_FORCE_SYNC).get_status());
  }
  return {EIO};
}

}  // namespace

Result<Attributes> report_open_file_size(KernelRequest& request, OpenFile& file) {
  if (!file.object.is_open())
    return request.file_system.files.report_size(request, file.get_inode_number());
  ASSIGN_OR_RETURN(object, read_object_state(file.object.get_descriptor()));
  ASSIGN_OR_RETURN(size, file.pages.report_size(request, object.size));
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(file.get_inode_number()));
  inode.attributes.size = size;
  return inode.attributes;
}

Result<Attributes> report_description_size(KernelRequest& request, OpenFile& file) {
  RETURN_IF_ERROR(refresh_unopened_file(request, file));
  while (true) {
    ASSIGN_OR_RETURN(attributes, report_open_file_size(request, file));
    // The sizes of other replies bypass the CachedPages of a lost file.
    if (file.is_lost()) return attributes;
    RETURN_IF_ERROR(lower_kernel_size(request, file));
    const Status result = file.pages.raise_size(request, attributes.size);
    if (result.is_ok()) return attributes;
    if (result.error != EAGAIN) return result;
  }
}

}  // namespace canopy::fuse
