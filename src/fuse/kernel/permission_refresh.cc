#include "fuse/kernel/permission_refresh.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "fuse/kernel/calling_thread.h"
#include "fuse/kernel/own_call.h"
#include "model/key.h"

namespace canopy::fuse {
namespace {

constexpr int kMaxAttemptCount = 10'000;

struct FileId {
  dev_t device = 0;
  uint64_t inode_number = 0;
};

// As fuse_encode_fh makes it.
struct NodeHandle {
  uint32_t byte_count = 3 * sizeof(uint32_t);
  int type = 0x81;  // FILEID_INO64_GEN
  uint32_t high_node_bits = 0;
  uint32_t low_node_bits = 0;
  uint32_t generation = 0;
};

// Finds the kernel's inode without a lookup, and so without a lock.
FileDescriptor open_handle(const FileDescriptor& file_system, NodeHandle handle) {
  return FileDescriptor(static_cast<int>(
      syscall(SYS_open_by_handle_at, file_system.get(), &handle, O_PATH | O_CLOEXEC)));
}

FileDescriptor open_node(const std::string& mount_point, KernelNodeId node) {
  // open_by_handle_at(2) refuses a descriptor with O_PATH.
  FileDescriptor root(
      open(mount_point.c_str(), (node == kRootNode ? O_PATH : O_RDONLY) | O_DIRECTORY | O_CLOEXEC));
  if (node == kRootNode) return root;
  return open_handle(root, {.high_node_bits = static_cast<uint32_t>(node >> 32),
                            .low_node_bits = static_cast<uint32_t>(node),
                            .generation = get_node_generation()});
}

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
std::optional<InodePermissions> repeat_getattr(const FileDescriptor& file, const FileId& expected) {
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

// Returns a function that opens `node` with O_PATH, or none.
std::function<FileDescriptor()> make_opener(KernelRequest& request, KernelNodeId node) {
  const KernelConnection& connection = get_connection(request.native);
  if (can_open_by_handle()) return std::bind_front(open_node, connection.mount_point, node);
  if (node != request.node || !request.is_open_for_writing()) return {};
  const std::optional<std::string> path = find_node_path(request);
  if (!path || is_in_call(request.get_thread(), may_link_descriptor)) return {};
  return [path = *path] {
    return FileDescriptor(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  };
}

}  // namespace

bool can_open_by_handle() {
  static const bool is_permitted = [] {
    const FileDescriptor device(open("/dev/null", O_RDONLY | O_CLOEXEC));
    return open_handle(device, {}).is_open() || errno == ESTALE;
  }();
  return is_permitted;
}

Status refresh_kernel_permissions(KernelRequest& request, KernelNodeId node,
                                  const InodePermissions& permissions) {
  request.nodes.report_permissions(node, permissions);
  if (request.nodes.get_reported_permissions(node).is_latest_confirmed()) return {};
  // A stat checks no permission of a file.
  const bool is_unchecked =
      !S_ISDIR(permissions.mode) &&
      request.use_prefetch([](PathPrefetch& prefetch) { return prefetch.is_stat(); });
  if (is_unchecked || request.is_from_mount_process()) return {};
  std::function<FileDescriptor()> open_file = make_opener(request, node);
  if (!open_file) return {};
  const FileId id{get_connection(request.native).device, permissions.inode_number};
  const auto applied = std::make_shared<std::optional<InodePermissions>>();
  const Status status = run_own_call(request, [=, open_file = std::move(open_file)] {
    *applied = repeat_getattr(open_file(), id);
  });
  if (status.is_ok() && *applied) request.nodes.confirm_permissions(node, **applied);
  return status.error == EINTR ? status : Status{};
}

}  // namespace canopy::fuse
