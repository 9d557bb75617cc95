#include "fuse/kernel/own_directory.h"

#include <fmt/core.h>
#include <linux/fuse.h>

#include <random>

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {
namespace {

// A lookup locks its directory, so the dentries stay until KernelNodeFile removes them.
constexpr double kEntryTimeoutS = 1e9;

std::string make_directory_name() {
  std::random_device random;
  return fmt::format(".canopy-{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

struct stat make_directory_attributes() {
  struct stat attributes {};
  attributes.st_ino = kOwnDirectoryNode;
  attributes.st_mode = S_IFDIR | S_IXUSR;
  attributes.st_nlink = 1;
  attributes.st_uid = geteuid();
  attributes.st_gid = getegid();
  return attributes;
}

std::optional<OwnCall> find_own_call(const KernelRequest& request) {
  return get_connection(request.native).own_threads->find_call(request.get_thread());
}

// The result must not change the kernel's size.
struct stat make_discarded_attributes(const KernelRequest& request, KernelNodeId node,
                                      const Attributes& attributes) {
  fuse_lowlevel_notify_inval_inode(get_connection(request.native).session, node, -1, 0);
  return convert_attributes(attributes);
}

Status send_file_entry(KernelRequest& request, KernelNodeId node) {
  if (!request.nodes.try_add_reference(node)) return {ENOENT};
  InodeTable& inodes = request.file_system.inodes;
  ASSIGN_OR_RETURN(inode, inodes.find_inode(request.nodes.get_inode_number(node)));
  inodes.add_reference(inode);
  const fuse_entry_param entry{.ino = node,
                               .generation = get_node_generation(),
                               .attr = make_discarded_attributes(request, node, inode.attributes),
                               .entry_timeout = kEntryTimeoutS};
  return send_reply(request, fuse_reply_entry, &entry);
}

}  // namespace

OwnThreads::OwnThreads() : directory_name_(make_directory_name()) {}

bool OwnThreads::begin_use() {
  const std::lock_guard lock(mutex_);
  if (is_stopping_) return false;
  ++use_count_;
  return true;
}

void OwnThreads::end_use() {
  const std::lock_guard lock(mutex_);
  if (--use_count_ == 0 && is_stopping_) use_ended_.notify_all();
}

void OwnThreads::stop() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  use_ended_.wait(lock, [this] { return use_count_ == 0; });
}

void OwnThreads::run_call(const OwnCall& call, absl::FunctionRef<void()> make_call) {
  const pid_t thread = gettid();
  std::unique_lock lock(mutex_);
  calls_[thread] = call;
  call_count_ = calls_.size();
  lock.unlock();
  make_call();
  {
    const std::lock_guard lifetime_lock(call.lifetime->mutex);
    call.lifetime->has_ended = true;
  }
  lock.lock();
  calls_.erase(thread);
  call_count_ = calls_.size();
}

std::optional<OwnCall> OwnThreads::find_call(pid_t thread) const {
  if (call_count_ == 0) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const auto entry = calls_.find(thread);
  return entry == calls_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<Status> try_own_lookup(KernelRequest& request, const char* name) {
  const std::optional<OwnCall> call = find_own_call(request);
  if (request.node == kOwnDirectoryNode) {
    if (!call || name != std::to_string(call->node)) return Status{ENOENT};
    return send_file_entry(request, call->node);
  }
  if (!call || request.node != kRootNode ||
      name != get_connection(request.native).own_threads->get_directory_name())
    return std::nullopt;
  const fuse_entry_param entry{.ino = kOwnDirectoryNode,
                               .attr = make_directory_attributes(),
                               .attr_timeout = kEntryTimeoutS,
                               .entry_timeout = kEntryTimeoutS};
  return send_reply(request, fuse_reply_entry, &entry);
}

std::optional<Status> try_own_getattr(KernelRequest& request, uint64_t inode_number) {
  if (request.node == kOwnDirectoryNode) {
    const struct stat attributes = make_directory_attributes();
    return send_reply(request, fuse_reply_attr, &attributes, kEntryTimeoutS);
  }
  const std::optional<OwnCall> call = find_own_call(request);
  if (!call) return std::nullopt;
  std::optional<uint64_t> size;
  if (request.node == call->node && call->get_size != nullptr) {
    const std::lock_guard lock(call->lifetime->mutex);
    if (call->lifetime->has_ended) return Status{ECANCELED};
    ASSIGN_OR_RETURN(current_size, (*call->get_size)());
    size = current_size;
  }
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(inode_number));
  if (request.node == call->node && !size) {
    const struct stat attributes =
        make_discarded_attributes(request, request.node, inode.attributes);
    return send_reply(request, fuse_reply_attr, &attributes, 0);
  }
  inode.attributes.size = size.value_or(inode.attributes.size);
  return request.send_attributes(convert_attributes(inode.attributes));
}

std::optional<Status> try_own_setattr(KernelRequest& request) {
  const std::optional<OwnCall> call = find_own_call(request);
  if (!call && request.node != kOwnDirectoryNode) return std::nullopt;
  if (call && call->locked_action != nullptr) {
    const std::lock_guard lock(call->lifetime->mutex);
    if (!call->lifetime->has_ended) (*call->locked_action)();
  }
  return Status{ECANCELED};  // The kernel then changes nothing.
}

std::optional<Status> try_own_open(KernelRequest& request) {
  if (!find_own_call(request)) return std::nullopt;
  get_connection(request.native).receiver.record_own_open();
  // A flush would take the inode lock.
  const fuse_open_out reply{.fh = kOwnHandle, .open_flags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH};
  return send_reply(request, fuse_reply_buf, reinterpret_cast<const char*>(&reply), sizeof reply);
}

}  // namespace canopy::fuse
