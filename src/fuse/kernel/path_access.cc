#include "fuse/kernel/path_access.h"

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {
namespace {

constexpr int kMaxSymlinkCount = 40;

Status add_required_access(KernelRequest& request, const SystemCall& call, InnerPath rest,
                           RequiredAccess& required) {
  const InodeTable& inodes = request.file_system.inodes;
  const uint64_t root = inodes.find_attributes(kRootInodeNumber).inode_number;
  ASSIGN_OR_RETURN(current, inodes.find_reported_inode(rest.directory));
  for (int symlink_count = 0;;) {
    const std::string name = take_component(rest.path);
    uint32_t& access = required[current.attributes.inode_number];
    if (name.empty()) {
      access |= get_target_access(call, current.attributes.mode);
      return {};
    }
    if (!S_ISDIR(current.attributes.mode)) return {ENOTDIR};
    access |= X_OK;
    if (name == ".") continue;
    if (name == "..") {
      if (current.attributes.inode_number == root) return {EXDEV};
      ASSIGN_OR_RETURN(parent,
                       request.execute_as_caller(
                           {Operation::kStat, {current.handle, name}, {}, kSkipDirectoryTimes}));
      current = {std::move(parent.handle), parent.attributes};
      continue;
    }
    ASSIGN_OR_RETURN(entry, request.fetch_entry(current.handle, name));
    if (!S_ISLNK(entry.attributes.mode) || (rest.path.empty() && !call.follows_final_symlink)) {
      current = std::move(entry);
      continue;
    }
    if (++symlink_count > kMaxSymlinkCount) return {ELOOP};
    rest.path.insert(0, entry.symlink_target);
    if (!rest.path.starts_with('/')) continue;
    const KernelConnection& connection = get_connection(request.native);
    const std::optional<InnerPath> inner =
        find_inner_path(request.get_thread(), {AT_FDCWD, rest.path}, call.follows_final_symlink,
                        connection.device, connection.mount_point);
    if (!inner) return {EXDEV};
    rest = *inner;
    ASSIGN_OR_RETURN(start, inodes.find_reported_inode(rest.directory));
    current = std::move(start);
  }
}

}  // namespace

Result<RequiredAccess> fetch_required_access(KernelRequest& request, const SystemCall& call,
                                             const std::vector<InnerPath>& paths) {
  RequiredAccess required;
  for (const InnerPath& path : paths) {
    const Status status = add_required_access(request, call, path, required);
    if (status.error == EINTR) return status;
    if (!status.is_ok()) break;
  }
  return required;
}

}  // namespace canopy::fuse
