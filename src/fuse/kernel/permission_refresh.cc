#include "fuse/kernel/permission_refresh.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "fuse/kernel/calling_thread.h"
#include "fuse/kernel/own_call.h"
#include "model/acl.h"
#include "model/key.h"

namespace canopy::fuse {
namespace {

constexpr int kMaxAttemptCount = 10'000;

struct FileId {
  dev_t device = 0;
  uint64_t inode_number = 0;
};

// The path of the request's dentry, if it and its ancestors have names.
std::optional<std::string> find_node_path(const KernelRequest& request) {
  std::string path;
  for (KernelNodeId node = request.node; node != kRootNode;) {
    const EntryName name = request.nodes.get_name(node);
    if (name.parent == 0 || path.size() >= kMaxPathSize) return std::nullopt;
    path.insert(0, "/" + name.name);
    node = name.parent;
  }
  return get_connection(request.native).mount_point + path;
}

// Returns std::nullopt unless `file` is `expected`.
std::optional<InodePermissions> read_permissions(const FileDescriptor& file, const FileId& expected,
                                                 int flags) {
  struct statx state {};
  if (statx(file.get(), "", AT_EMPTY_PATH | flags, STATX_MODE | STATX_UID | STATX_GID, &state) <
          0 ||
      makedev(state.stx_dev_major, state.stx_dev_minor) != expected.device ||
      state.stx_ino != expected.inode_number) {
    return std::nullopt;
  }
  return InodePermissions{state.stx_ino, state.stx_mode, state.stx_uid, state.stx_gid};
}

// Causes getattr requests until the kernel has the permissions of a reply, and returns those.
std::optional<InodePermissions> repeat_getattr(const std::string& path, const FileId& expected) {
  const FileDescriptor file(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (!read_permissions(file, expected, AT_STATX_DONT_SYNC)) return std::nullopt;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const auto replied = read_permissions(file, expected, AT_STATX_FORCE_SYNC);
    if (!replied || replied == read_permissions(file, expected, AT_STATX_DONT_SYNC)) return replied;
  }
  return std::nullopt;
}

// Such a call holds the lock of a directory, and has not revalidated the path of its source. The
// lookup of an outdated name would wait for that lock.
bool may_link_descriptor(const SystemCall& call) {
  return call.number == SYS_linkat && !is_link_of_entry(call);
}

}  // namespace

Status refresh_kernel_permissions(KernelRequest& request, const Attributes& attributes) {
  const std::shared_ptr<OpenFile> file =
      request.file_system.files.find_file(attributes.inode_number);
  if (!file || file->writable_description_count == 0) return {};
  request.nodes.report_permissions(request.node, get_inode_permissions(attributes));
  if (request.nodes.get_reported_permissions(request.node).is_latest_confirmed()) return {};
  const std::optional<std::string> path = find_node_path(request);
  if (!path || is_in_call(request.get_thread(), may_link_descriptor)) return {};
  const FileId id{get_connection(request.native).device, attributes.inode_number};
  const auto applied = std::make_shared<std::optional<InodePermissions>>();
  const Status status =
      run_own_call(request, [=, path = *path] { *applied = repeat_getattr(path, id); });
  if (status.is_ok() && *applied) request.nodes.confirm_permissions(request.node, **applied);
  return status.error == EINTR ? status : Status{};
}

}  // namespace canopy::fuse
