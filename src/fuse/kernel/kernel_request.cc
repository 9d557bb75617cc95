#include "fuse/kernel/kernel_request.h"

#include <linux/capability.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <random>

#include "fuse/kernel/authorization.h"
#include "fuse/kernel/parent_dentries.h"
#include "fuse/kernel/permission_refresh.h"
#include "fuse/kernel/timed_replies.h"
#include "model/acl.h"
#include "namespace/permissions.h"

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kRefusalLogIntervalNs = 60 * kSecond;
constexpr blksize_t kPreferredTransferSize = 128 << 10;

timespec make_timespec(Nanoseconds time_ns) {
  const Nanoseconds remainder_ns = time_ns % kSecond;
  if (remainder_ns < 0) return {time_ns / kSecond - 1, remainder_ns + kSecond};
  return {time_ns / kSecond, remainder_ns};
}

// For a write, CAP_FSETID of a nested user namespace does not count.
bool may_keep_set_id_bits(KernelRequest& request) {
  Result<const ThreadCredentials*> credentials = request.read_credentials();
  if (!credentials.get_status().is_ok() || !credentials.get_value()->has_capability(CAP_FSETID))
    return false;
  Result<bool> is_own_namespace = has_own_uid_map(request.get_thread());
  return is_own_namespace.get_status().is_ok() && is_own_namespace.get_value();
}

// Whether the kernel needs the new owner from the reply to a lookup that has found `current`. An
// invalidation would make it discard that reply, and chmod, chown or utimes fetch no other. The ACL
// can wait for the next revalidation, unless the caller reads it.
bool needs_new_owner(const KernelRequest& request, const Attributes& previous,
                     const Attributes& current) {
  if ((previous.uid == current.uid && previous.gid == current.gid) || current.sealed_tree != 0)
    return false;
  if (can_open_by_handle()) return true;  // refresh_kernel_permissions drops the ACL.
  FileDescriptor proc_file;
  const std::optional<SystemCall> call = read_system_call(request.get_thread(), proc_file);
  // For an unknown call, only a certain change of the ACL justifies the loss of the owner.
  if (!call) return previous.acl_summary == current.acl_summary;
  return !call->reads_xattr && call->number != SYS_openat;
}

// The summary covers neither the entries that mirror the mode nor the value of a default ACL.
bool may_acls_differ(const Attributes& previous, const Attributes& current) {
  return previous.acl_summary != current.acl_summary ||
         (current.acl_summary != 0 && previous.mode != current.mode) ||
         (has_default_acl(current) && previous.ctime_ns != current.ctime_ns);
}

}  // namespace

KernelConnection& get_connection(fuse_req_t request) {
  return *static_cast<KernelConnection*>(fuse_req_userdata(request));
}

struct stat convert_attributes(const Attributes& attributes) {
  struct stat result {};
  result.st_ino = attributes.inode_number;
  result.st_mode = attributes.mode;
  result.st_nlink = attributes.link_count;
  result.st_uid = attributes.uid;
  result.st_gid = attributes.gid;
  result.st_rdev = attributes.device;
  result.st_size = attributes.size;
  result.st_blksize = kPreferredTransferSize;
  result.st_blocks = attributes.block_count;
  result.st_atim = make_timespec(attributes.atime_ns);
  result.st_mtim = make_timespec(attributes.mtime_ns);
  result.st_ctim = make_timespec(attributes.ctime_ns);
  return result;
}

// Node ids restart in each process, and a handle of name_to_handle_at(2) can outlive this one.
uint32_t get_node_generation() {
  static const uint32_t generation = std::random_device{}();
  return generation;
}

InodePermissions get_permissions(const struct stat& attributes) {
  return {attributes.st_ino, attributes.st_mode, attributes.st_uid, attributes.st_gid};
}

KernelRequest::KernelRequest(fuse_req_t request, KernelNodeId target)
    : native(request),
      node(target),
      file_system(get_connection(request).file_system),
      nodes(get_connection(request).nodes),
      search_timeouts(get_connection(request).search_timeouts),
      session_(get_connection(request).session) {}

bool KernelRequest::has_signal() const {
  return fuse_session_exited(session_) != 0 || fuse_req_interrupted(native) != 0;
}

// Programs do not expect EINTR from a file system, and the kernel restarts only lock calls.
bool KernelRequest::is_interrupted(bool /*is_repeatable*/) {
  return fuse_session_exited(session_) != 0 || (has_signal() && has_fatal_signal(get_thread()));
}

Status KernelRequest::check_caller() const {
  if (get_thread() != 0) return {};
  std::atomic<Nanoseconds>& next_log_ns = get_connection(native).next_refusal_log_ns;
  if (start_ns_ >= next_log_ns) {
    next_log_ns = start_ns_ + kRefusalLogIntervalNs;
    spdlog::error(
        "refused a caller with uid {}: it is outside this mount's PID namespace; run the mount in "
        "the host's PID namespace (--pid=host, hostPID) or in that of its callers",
        fuse_req_ctx(native)->uid);
  }
  return {EACCES};
}

bool KernelRequest::is_from_mount_process() const { return tgkill(getpid(), get_thread(), 0) == 0; }

bool KernelRequest::is_open_for_writing() const {
  const std::shared_ptr<OpenFile> file = file_system.files.find_file(nodes.get_inode_number(node));
  return file && file->writable_description_count > 0;
}

Result<const ThreadCredentials*> KernelRequest::read_credentials() {
  if (!credentials_) {
    ASSIGN_OR_RETURN(credentials, read_thread_credentials(get_thread(), fuse_req_ctx(native)->uid));
    credentials_ = std::move(credentials);
  }
  return &*credentials_;
}

Result<std::vector<uint32_t>> KernelRequest::read_groups() {
  Credentials user{.uid = fuse_req_ctx(native)->uid};
  if (is_root(user) && file_system.squashes_root) return user.groups;
  ASSIGN_OR_RETURN(credentials, read_credentials());
  user.groups = credentials->groups;
  if (file_system.squashes_root) squash_root(user);
  return std::move(user.groups);
}

Credentials KernelRequest::get_user(bool may_have_set_id_bits) {
  Credentials user{.uid = fuse_req_ctx(native)->uid, .gid = fuse_req_ctx(native)->gid};
  const Attributes attributes = file_system.inodes.find_attributes(nodes.get_inode_number(node));
  may_have_set_id_bits |= (attributes.mode & (S_ISUID | S_ISGID)) != 0;
  if (may_have_set_id_bits && !file_system.squashes_root) {
    if (may_keep_set_id_bits(*this)) return {};
    if (is_root(user)) user.uid = make_group_member({}).uid;
  }
  if (!is_root(user)) {
    if (Result<std::vector<uint32_t>> groups = read_groups(); groups.get_status().is_ok()) {
      user.groups = limit_groups(std::move(groups.get_value()), {attributes.gid});
    }
  }
  if (file_system.squashes_root) squash_root(user);
  return user;
}

Credentials KernelRequest::make_approved_user() const {
  Credentials user{.uid = fuse_req_ctx(native)->uid, .gid = fuse_req_ctx(native)->gid};
  // Root squash must not stop the lookups of update_parent_dentries.
  if (!is_root(user) || (file_system.squashes_root && is_from_mount_process()))
    user.approval.emplace();
  if (file_system.squashes_root) squash_root(user);
  return user;
}

Status KernelRequest::check_access(const Attributes& attributes, uint32_t access) {
  RETURN_IF_ERROR(check_caller());
  return check_node_access(*this, attributes, access);
}

Status KernelRequest::add_credentials(Request& request) {
  const bool is_fstat = request.operation == Operation::kStat && request.location.path.empty();
  if (!is_fstat) RETURN_IF_ERROR(check_caller());
  ASSIGN_OR_RETURN(user, is_mutation(request.operation) ? authorize_change(*this, request)
                                                        : make_approved_user());
  request.credentials = std::move(user);
  return {};
}

Result<Response> KernelRequest::execute_as_caller(Request request) {
  RETURN_IF_ERROR(add_credentials(request));
  const bool is_change = is_mutation(request.operation);
  if (is_change) file_system.metadata.record_caller(get_thread());
  Result<Response> result = file_system.sealed.execute_request(*this, std::move(request));
  if (is_change) record_own_change(*this);
  return result;
}

Result<Response> KernelRequest::execute_at(uint64_t inode_number, Request request) {
  ASSIGN_OR_RETURN(inode, file_system.inodes.find_inode(inode_number));
  const bool has_name = !request.location.path.empty();
  Result<Response> result =
      file_system.inodes.execute_with_handles(inode_number, inode.handle, [&](const Handle& base) {
        request.location.base = base;
        return execute_as_caller(request);
      });
  // A removed directory has no entries and accepts none. If its name may be cached, ESTALE makes
  // the kernel look that up again.
  if (has_name && result.get_status().error == ESTALE && !has_timed_replies(*this))
    return Status{ENOENT};
  return result;
}

Result<KnownInode> KernelRequest::fetch_entry(const Handle& directory, const std::string& name) {
  ASSIGN_OR_RETURN(response,
                   execute_as_caller({Operation::kStat, {directory, name}, {}, kEachName}));
  auto end = decode<LookupEnd>(response.value);
  if (response.entries.empty()) return Status{end.error};
  DirectoryEntry& entry = response.entries.front();
  return KnownInode{std::move(entry.handle), *entry.attributes, 0, std::move(end.symlink_target)};
}

Result<Attributes> KernelRequest::refresh_inode(uint64_t inode_number, Request request) {
  const uint64_t sequence = file_system.session.get_status().sequence;
  ASSIGN_OR_RETURN(response, execute_at(inode_number, std::move(request)));
  file_system.inodes.update_inode(inode_number,
                                  {std::move(response.handle), response.attributes, sequence});
  return response.attributes;
}

Status KernelRequest::set_attributes(uint64_t inode_number, Request request) {
  if (!S_ISREG(file_system.inodes.find_attributes(inode_number).mode))
    return refresh_inode(inode_number, std::move(request)).get_status();
  RETURN_IF_ERROR(add_credentials(request));
  return file_system.files.set_attributes(*this, inode_number, std::move(request));
}

Status KernelRequest::begin_getattr(uint64_t inode_number) {
  // Such a mount has no allow_other, but the kernel's check of that ignores setfsuid(2).
  if (const uid_t uid = fuse_req_ctx(native)->uid;
      !can_open_by_handle() && uid != 0 && uid != geteuid())
    return {EACCES};
  const uint64_t reported_number = file_system.inodes.find_attributes(inode_number).inode_number;
  return use_prefetch([&](PathPrefetch& prefetch) -> Status {
    const bool is_new_call = prefetch.begin_getattr(*this, reported_number);
    nodes.begin_getattr(get_thread(), node, prefetch.get_call_number(), is_new_call);
    if (prefetch.may_ascend_unseen() &&
        S_ISDIR(file_system.inodes.find_attributes(inode_number).mode))
      return update_parent_dentries(*this, "..");
    for (const InnerPath& path : prefetch.get_paths()) {
      if (path.directory == reported_number)
        RETURN_IF_ERROR(update_parent_dentries(*this, path.path));
    }
    return {};
  });
}

Result<Attributes> KernelRequest::fetch_attributes(uint64_t inode_number) {
  ASSIGN_OR_RETURN(inode, file_system.inodes.find_inode(inode_number));
  return use_prefetch([&](PathPrefetch& prefetch) -> Result<Attributes> {
    ASSIGN_OR_RETURN(prefetched, prefetch.find_attributes(*this, inode));
    if (!prefetched)
      return refresh_inode(inode_number,
                           {.flags = prefetch.may_return_times() ? 0U : kSkipDirectoryTimes});
    if (S_ISDIR(prefetched->mode))
      file_system.inodes.update_inode(inode_number, {inode.handle, *prefetched});
    return *prefetched;
  });
}

Result<struct stat> KernelRequest::make_stat(uint64_t inode_number, SizeReply reply) {
  ASSIGN_OR_RETURN(attributes, file_system.files.report_size(*this, inode_number, reply));
  return convert_attributes(attributes);
}

Status KernelRequest::send_attributes(const struct stat& attributes, double timeout_s) const {
  nodes.report_permissions(node, get_permissions(attributes));
  nodes.report_size(node, attributes.st_size);
  return send_reply(*this, fuse_reply_attr, &attributes, timeout_s);
}

Result<fuse_entry_param> KernelRequest::make_entry(const EntryName& name, KnownInode inode) {
  ASSIGN_OR_RETURN(entry, use_prefetch([&](PathPrefetch& prefetch) {
                     prefetch.add_attributes(inode.attributes);
                     return make_entry(name, LookupResult{std::move(inode)}, SizeReply::kBinding);
                   }));
  set_creation_timeouts(*this, nodes.get_inode_number(name.parent), {start_ns_}, entry);
  return entry;
}

Result<fuse_entry_param> KernelRequest::make_entry(const EntryName& name, LookupResult found,
                                                   SizeReply reply) {
  KnownInode& inode = found.inode;
  inode.parent_inode_number = nodes.get_inode_number(name.parent);
  const Attributes previous = file_system.inodes.find_attributes(inode.attributes.inode_number);
  const bool has_acl_changed = previous.mode != 0 && may_acls_differ(previous, inode.attributes);
  const KernelNodeId named_node = has_acl_changed ? nodes.find_named_node(name) : 0;
  file_system.inodes.add_reference(inode);
  Result<struct stat> attributes = make_stat(inode.attributes.inode_number, reply);
  if (!attributes.get_status().is_ok()) {
    file_system.inodes.remove_references(inode.attributes.inode_number, 1);
    return attributes.get_status();
  }
  nodes.retire_node(file_system.files.find_lost_mappable_node(inode.attributes.inode_number));
  const LookupContext context{get_thread(), found.node_version, found.is_retriable,
                              found.needs_new_node};
  const KernelNodeId added = nodes.add_reference(context, name, inode.attributes);
  nodes.report_permissions(added, get_permissions(attributes.get_value()));
  nodes.report_size(added, attributes.get_value().st_size);
  // The kernel drops its cached ACLs when it revalidates a dentry, but not for a new one.
  // Offset -1 keeps the pages.
  if (has_acl_changed && added != named_node && !needs_new_owner(*this, previous, inode.attributes))
    fuse_lowlevel_notify_inval_inode(session_, added, -1, 0);
  return fuse_entry_param{
      .ino = added, .generation = get_node_generation(), .attr = attributes.get_value()};
}

void KernelRequest::remove_references(KernelNodeId referenced, uint64_t count) const {
  file_system.inodes.remove_references(nodes.get_inode_number(referenced), count);
  nodes.remove_references(referenced, count);
  if (nodes.get_inode_number(referenced) == 0) search_timeouts.remove_node(referenced);
}

}  // namespace canopy::fuse
