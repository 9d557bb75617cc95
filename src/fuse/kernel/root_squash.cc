#include "fuse/kernel/root_squash.h"

#include <absl/strings/match.h>
#include <linux/capability.h>

#include "fuse/kernel/authorization.h"
#include "model/acl.h"

namespace canopy::fuse {
namespace {

// The bits that let a caller use an inode with `mode` without a further request.
uint32_t get_unforwarded_access(uint32_t mode) {
  if (S_ISFIFO(mode) || S_ISSOCK(mode)) return R_OK | W_OK;
  return S_ISDIR(mode) ? R_OK | X_OK : R_OK;
}

// The bits that the kernel may grant because of uid 0, group 0 or a capability.
Result<uint32_t> find_unsquashed_access(KernelRequest& request, const Attributes& attributes) {
  const fuse_ctx& context = *fuse_req_ctx(request.native);
  const auto has_capability = [&](int capability) {
    return context.pid != 0 && has_effective_capability(context.pid, capability);
  };
  if (context.uid == 0 ||
      ((attributes.uid == 0 || attributes.gid == 0) &&
       (has_capability(CAP_DAC_OVERRIDE) || has_capability(CAP_DAC_READ_SEARCH))))
    return uint32_t{S_IRWXO};
  // With an ACL, the group bits are its mask.
  const uint32_t group_access = get_acl_digest(attributes) != 0 ? attributes.mode >> 3 & S_IRWXO
                                : attributes.gid == 0
                                    ? attributes.mode >> 3 & ~attributes.mode & S_IRWXO
                                    : 0;
  if (group_access == 0 || context.gid == 0 || context.pid == 0) return uint32_t{group_access};
  ASSIGN_OR_RETURN(credentials, request.read_credentials());
  return std::ranges::count(credentials->groups, 0) > 0 ? group_access : 0;
}

// What the kernel may check after the getattr of `thread`, of an inode with `mode`.
uint32_t find_checked_access(pid_t thread, uint32_t mode) {
  FileDescriptor proc_file;
  const std::optional<SystemCall> call = read_system_call(thread, proc_file);
  // The stack also tells the purpose of a request of io_uring, or of a 32-bit program.
  const std::string stack = read_kernel_stack(thread);
  const auto has_frame = [&](const char* name) { return absl::StrContains(stack, name); };
  const bool is_check = has_frame(" fuse_permission");
  if (!is_check && has_frame(" fuse_") && has_frame("stat")) return 0;
  if (is_check && (has_frame(" link_path_walk") || has_frame(" ovl_lookup"))) return X_OK;
  const bool is_special = S_ISFIFO(mode) || S_ISSOCK(mode);
  // An overlay only reads a lower file that its caller may write.
  if (call)
    return get_target_access(*call, mode) & (has_frame(" ovl_") && !is_special ? ~W_OK : ~0);
  if (!is_check || is_special || has_frame("inotify_") || has_frame("fanotify_") ||
      has_frame("access"))
    return get_unforwarded_access(mode);
  return S_ISDIR(mode) && !has_frame(" path_openat") ? X_OK : 0;
}

}  // namespace

bool needs_root_squash(const KernelRequest& request, const Attributes& attributes) {
  const uint32_t bits = get_unforwarded_access(attributes.mode) * (S_IXUSR | S_IXGRP | S_IXOTH);
  return request.file_system.squashes_root &&
         (get_acl_digest(attributes) != 0 || (attributes.mode & bits) != bits);
}

Status check_root_squash(KernelRequest& request, const Attributes& attributes) {
  if (!request.file_system.squashes_root) return {};
  ASSIGN_OR_RETURN(unsquashed_access, find_unsquashed_access(request, attributes));
  if (unsquashed_access == 0 || request.is_from_mount_process()) return {};
  const uint32_t access =
      unsquashed_access & find_checked_access(request.get_thread(), attributes.mode);
  return access == 0 ? Status{} : check_node_access(request, attributes, access);
}

}  // namespace canopy::fuse
