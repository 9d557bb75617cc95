#include "fuse/kernel/path_prefetch.h"

#include <absl/hash/hash.h>
#include <absl/strings/str_join.h>

#include "fuse/kernel/authorization.h"
#include "fuse/kernel/permission_refresh.h"
#include "fuse/kernel/root_squash.h"
#include "model/client_messages.h"

namespace canopy::fuse {
namespace {

constexpr int kMaxPartCount = 8;  // Of a path with symlinks or "..".

std::optional<InnerPath> resolve_path(const KernelRequest& request, const SystemCall& call,
                                      const SystemCallPath& argument) {
  const KernelConnection& connection = get_connection(request.native);
  return find_inner_path(request.get_thread(), argument, call.follows_final_symlink,
                         connection.device, connection.mount_point);
}

// Removes leading "." components and slashes from `path`, and returns its first component.
std::string_view peek_component(std::string& path) {
  while (true) {
    path.erase(0, path.find_first_not_of('/'));
    const std::string_view name = std::string_view(path).substr(0, path.find('/'));
    if (name != ".") return name;
    path.erase(0, 1);
  }
}

// Removes the components before the first ".." from `path`, as many as one request holds.
std::vector<std::string> take_names(std::string& path) {
  std::vector<std::string> names;
  for (size_t size = 0;;) {
    const std::string_view name = peek_component(path);
    size += name.size() + 1;
    if (name.empty() || name == ".." || size > kMaxPathSize) return names;
    names.push_back(take_component(path));
  }
}

bool has_dot_component(InnerPath inner) {
  while (!inner.path.empty()) {
    const std::string name = take_component(inner.path);
    if (name == "." || name == "..") return true;
  }
  return false;
}

// Returns std::nullopt for the root of the mount, above which the kernel leaves it.
std::optional<uint64_t> find_known_parent(const InodeTable& inodes, uint64_t directory) {
  Result<KnownInode> child = inodes.find_inode(directory);
  if (directory == kRootInodeNumber || !child.get_status().is_ok()) return std::nullopt;
  Result<KnownInode> parent = inodes.find_inode(child.get_value().parent_inode_number);
  if (!parent.get_status().is_ok()) return std::nullopt;
  return parent.get_value().attributes.inode_number;
}

// Whether `argument` is the absolute path of the request's node, followed by another component.
bool is_below_node(const KernelRequest& request, const SystemCallPath& argument) {
  const std::string prefix = get_connection(request.native).mount_point + "/";
  if (!argument.path.starts_with(prefix)) return false;
  std::string path = argument.path.substr(prefix.size());
  for (KernelNodeId node = kRootNode; node != 0 && !peek_component(path).empty();
       node = request.nodes.find_named_node({node, take_component(path)})) {
    if (node == request.node) return true;
  }
  return false;
}

// The access that `call`, whose path is not known to have a component in the mount, needs for the
// request's node, which has `attributes`. Returns std::nullopt if that may not be its target.
std::optional<uint32_t> get_unresolved_access(KernelRequest& request, const SystemCall& call,
                                              const Attributes& attributes) {
  // find_inner_path cannot reach a mount point below a file system that revalidates its dentries.
  if (S_ISDIR(attributes.mode) &&
      std::ranges::any_of(call.paths, [&](const SystemCallPath& argument) {
        return is_below_node(request, argument);
      }))
    return X_OK;
  const uint32_t access = get_target_access(call, attributes.mode);
  // No walk checks a FIFO or socket on its way, and an overlay needs the same access as its caller.
  if (S_ISFIFO(attributes.mode) || S_ISSOCK(attributes.mode)) return access;
  // The directory may be searched.
  if (access == 0 && S_ISDIR(attributes.mode) && !has_only_descriptor(call) &&
      needs_root_squash(request, attributes))
    return std::nullopt;
  if (access == 0) return 0;
  // An unreadable path is empty too.
  if (call.paths.front().path.empty() && !checks_descriptor(call)) return std::nullopt;
  const std::optional<uint64_t> target =
      find_direct_target(request.get_thread(), call.paths.front(), call.follows_final_symlink,
                         get_connection(request.native).device);
  return target == attributes.inode_number ? std::optional(access) : std::nullopt;
}

}  // namespace

bool PathPrefetch::begin_getattr(const KernelRequest& request, uint64_t inode_number) {
  std::optional<SystemCall> call = read_system_call(request.get_thread(), proc_file_);
  const KernelConnection& connection = get_connection(request.native);
  const bool may_continue_call =
      !paths_.empty() && paths_.front().directory != inode_number && call == call_;
  std::vector<InnerPath> paths;
  for (size_t index = 0; call && index < call->paths.size(); ++index) {
    const bool is_unchanged =
        may_continue_call && index < paths_.size() &&
        is_mount_point_unchanged(request.get_thread(), call->paths[index], paths_[index],
                                 connection.device, connection.mount_point);
    std::optional<InnerPath> path =
        is_unchanged ? paths_[index] : resolve_path(request, *call, call->paths[index]);
    if (!path) break;
    paths.push_back(std::move(*path));
  }
  const auto starts_sealed = [&](const InnerPath& path) {
    Result<KnownInode> start = request.file_system.inodes.find_reported_inode(path.directory);
    return start.get_status().is_ok() && start.get_value().attributes.sealed_tree != 0;
  };
  may_ascend_unseen_ = std::ranges::any_of(paths, [&](const InnerPath& path) {
    return path.path.find("..") != std::string::npos && starts_sealed(path);
  });
  may_ascend_unseen_ |=
      call && call->reads_xattr && paths.empty() && call->paths.front().path.ends_with("/..");
  if (!paths.empty() && starts_sealed(paths.front())) paths.clear();
  const bool is_same_call = !paths.empty() && call == call_ && paths == paths_;
  const bool is_entry = !paths.empty() && paths.front().directory == inode_number;
  const uint64_t entered_directory = std::exchange(entered_directory_, 0);
  has_left_mount_ |= entered_directory != 0 && entered_directory != inode_number &&
                     find_lookup_of(inode_number) == nullptr;
  if (call && call != call_) {
    if (lifetime_) std::exchange(lifetime_, nullptr)->has_ended = true;
    has_unpredicted_symlink_ = has_left_mount_ = false;
  }
  granted_directory_ = 0;
  is_getattr_optional_ = false;
  if (!is_same_call) {
    pending_paths_.clear();
    deferrable_count_ = deferred_node_ = 0;
    is_indirect_ = std::ranges::any_of(paths, has_dot_component);
  }
  if (!is_same_call || is_entry) {
    required_access_.reset();
    lookups_.clear();
    attributes_.clear();
    symlink_paths_.clear();
    target_.reset();
    stat_attributes_ = {};
  }
  // The second path of a rename, or the target of a symlink, may start at the entry too.
  if (is_entry && (pending_paths_.empty() || pending_paths_.front().directory != inode_number))
    pending_paths_.assign(paths.begin(), paths.end());
  const bool is_new_call = !is_same_call && !paths.empty() && !paths_.empty();
  starts_pending_path_ =
      !pending_paths_.empty() && pending_paths_.front().directory == inode_number;
  checked_directory_ = inode_number;
  call_ = std::move(call);
  paths_ = std::move(paths);
  return is_new_call;
}

Result<std::optional<Attributes>> PathPrefetch::find_attributes(KernelRequest& request,
                                                                const KnownInode& inode) {
  const uint64_t inode_number = inode.attributes.inode_number;
  node_version_ = request.nodes.get_version();
  if (!paths_.empty() && paths_.front().directory == inode_number &&
      try_defer_fetch(request, inode.attributes)) {
    return std::optional(inode.attributes);
  }
  if (!pending_paths_.empty() && pending_paths_.front().directory == inode_number) {
    // The caller's own request reports any other error.
    Status status = fetch_pending_path(request, inode);
    if (status.is_ok() && call_->is_stat && inode_number == paths_.front().directory)
      status = fetch_stat_target(request);
    if (status.error == EINTR) return status;
  }
  if (stat_attributes_.inode_number == inode_number) return std::optional(stat_attributes_);
  if (S_ISDIR(inode.attributes.mode) && needs_times(request, inode_number))
    return std::optional<Attributes>();
  const auto found = attributes_.find(inode_number);
  if (found != attributes_.end()) return std::optional(found->second);
  Lookup* skipped = find_lookup_of(inode_number);
  return skipped == nullptr ? std::nullopt
                            : std::optional(skipped->result.get_value().inode.attributes);
}

Status PathPrefetch::check_predicted_access(KernelRequest& request, const Attributes& attributes) {
  const bool is_directory = S_ISDIR(attributes.mode);
  if (paths_.empty()) {
    if (!call_)
      return needs_root_squash(request, attributes) ? check_root_squash(request, attributes)
                                                    : Status{};
    const std::optional<uint32_t> access = get_unresolved_access(request, *call_, attributes);
    if (!access) return check_root_squash(request, attributes);
    return access == 0U ? Status{} : check_node_access(request, attributes, *access);
  }
  const auto is_in_directory = [&](const Lookup& lookup) {
    return lookup.directory == attributes.inode_number;
  };
  if (is_directory && (starts_pending_path_ || std::ranges::any_of(lookups_, is_in_directory))) {
    RETURN_IF_ERROR(check_node_access(request, attributes, X_OK));
    for (Lookup& lookup : lookups_) lookup.is_search_checked |= is_in_directory(lookup);
  }
  if (is_directory && is_indirect_) return check_indirect_access(request, attributes);
  const uint32_t access = get_target_access(*call_, attributes.mode);
  if (access == 0 || (is_directory && target_ != attributes.inode_number)) return {};
  return check_node_access(request, attributes, access);
}

Status PathPrefetch::check_indirect_access(KernelRequest& request, const Attributes& directory) {
  if (check_node_access(request, directory, X_OK | get_target_access(*call_, directory.mode))
          .is_ok())
    return {};
  if (!required_access_) {
    ASSIGN_OR_RETURN(required, fetch_required_access(request, *call_, paths_));
    required_access_ = std::move(required);
  }
  const uint32_t access = (*required_access_)[directory.inode_number];
  return access == 0 ? Status{} : check_node_access(request, directory, access);
}

bool PathPrefetch::may_follow_symlink(const KernelRequest& request) {
  return !paths_.empty() && !call_->is_readlink &&
         call_ == read_system_call(request.get_thread(), proc_file_);
}

std::vector<std::string> PathPrefetch::list_symlink_paths(uint64_t symlink) const {
  std::vector<std::string> paths;
  for (const auto& [inode_number, path] : symlink_paths_) {
    if (inode_number == symlink) paths.push_back(path);
  }
  return paths;
}

bool PathPrefetch::has_current_attributes(const KernelRequest& request, uint64_t inode_number) {
  return !paths_.empty() && !paths_.front().path.empty() && attributes_.contains(inode_number) &&
         (granted_directory_ == inode_number ||
          call_ == read_system_call(request.get_thread(), proc_file_));
}

Result<LookupResult> PathPrefetch::lookup_name(KernelRequest& request, const KnownInode& directory,
                                               const std::string& name) {
  const uint64_t directory_number = directory.attributes.inode_number;
  const auto is_requested = [&](const Lookup& candidate) {
    return candidate.directory == directory_number && candidate.name == name;
  };
  // A stacked file system sends lookups without a getattr.
  const bool is_inner_name =
      std::exchange(checked_directory_, 0) == directory_number && lookups_.size() > 1;
  const bool is_granted = std::exchange(granted_directory_, 0) == directory_number;
  const bool is_same_call =
      (is_inner_name || is_granted) && !lookups_.empty() && is_requested(lookups_.front());
  if (!is_same_call && !paths_.empty() &&
      call_ != read_system_call(request.get_thread(), proc_file_)) {
    *this = {};
  }
  if (deferred_node_ != 0) RETURN_IF_ERROR(make_deferred_fetch(request));
  auto lookup = std::ranges::find_if(lookups_, is_requested);
  if (lookup == lookups_.end() || !lookup->is_search_checked)
    RETURN_IF_ERROR(check_node_access(request, directory.attributes, X_OK));
  is_last_lookup_predicted_ = lookup != lookups_.end();
  if (lookup == lookups_.end()) {
    // After a wrong prediction, neither shows which getattr is the last.
    if (may_return_times()) lookups_.clear();
    target_.reset();
    RETURN_IF_ERROR(
        fetch_lookups(request, directory, {name}, /*with_times=*/false, /*may_end_path=*/true)
            .get_status());
    lookup = std::prev(lookups_.end());
  }
  Result<LookupResult> result = std::move(lookup->result);
  lookups_.erase(lookup);
  entered_directory_ = 0;
  if (result.get_status().is_ok()) {
    const Attributes& attributes = result.get_value().inode.attributes;
    add_attributes(attributes);
    if (!lookups_.empty() && lookups_.front().directory == attributes.inode_number)
      entered_directory_ = attributes.inode_number;
  }
  has_unpredicted_symlink_ |= !is_last_lookup_predicted_ && result.get_status().is_ok() &&
                              S_ISLNK(result.get_value().inode.attributes.mode);
  // Not for a directory, because a refused lookup can detach the mounts below it.
  const bool may_be_changed = result.get_status().is_ok()
                                  ? !S_ISDIR(result.get_value().inode.attributes.mode)
                                  : result.get_status().error == ENOENT;
  if (may_be_changed && !paths_.empty() && paths_.front().directory == directory_number &&
      !is_indirect_ && changes_directory(*call_))
    deferrable_count_ = paths_.size();
  return result;
}

void PathPrefetch::add_attributes(const Attributes& attributes) {
  if (!paths_.empty()) attributes_[attributes.inode_number] = attributes;
}

bool PathPrefetch::only_searches(uint64_t directory) const {
  return is_last_lookup_predicted_ && !may_ascend() && !lookups_.empty() &&
         lookups_.front().directory == directory;
}

bool PathPrefetch::may_ascend() const {
  if (!are_paths_known()) return !call_ || !has_only_descriptor(*call_);
  return is_indirect_ || has_unpredicted_symlink_ || has_hidden_path(*call_);
}

// A stacked file system retains the directories that it looks up.
bool PathPrefetch::may_retain_directory() const {
  return !are_paths_known() || may_retain_path(*call_);
}

std::shared_ptr<CallLifetime> PathPrefetch::get_call_lifetime(const KernelRequest& request) {
  if (lifetime_ == nullptr)
    lifetime_ = std::make_shared<CallLifetime>(request.get_thread(), get_call_number());
  return lifetime_;
}

void PathPrefetch::allow_skipped_getattr(uint64_t granted_directory) {
  is_getattr_optional_ = true;
  granted_directory_ = granted_directory;
}

Result<const PathPrefetch::Lookup*> PathPrefetch::fetch_lookups(
    KernelRequest& request, const KnownInode& directory, const std::vector<std::string>& names,
    bool with_times, bool may_end_path) {
  const uint64_t sequence = request.file_system.session.get_status().sequence;
  ASSIGN_OR_RETURN(response, request.execute_as_caller(
                                 {.location = {directory.handle, absl::StrJoin(names, "/")},
                                  .flags = kEachName | (with_times ? kWithAttributes : 0U)}));
  const auto end = decode<LookupEnd>(response.value);
  add_attributes(end.base_attributes);
  if (with_times && S_ISDIR(response.attributes.mode)) stat_attributes_ = response.attributes;
  uint64_t parent = directory.attributes.inode_number;
  for (size_t index = 0; index < response.entries.size(); ++index) {
    DirectoryEntry& entry = response.entries[index];
    const bool is_symlink = S_ISLNK(entry.file_type);
    const KnownInode inode{std::move(entry.handle), *entry.attributes, sequence,
                           is_symlink ? end.symlink_target : std::string()};
    const bool may_be_last = may_end_path && index + 1 == names.size();
    const bool is_retriable = call_ && !(call_->locks_parent && may_be_last);
    lookups_.push_back({std::exchange(parent, entry.inode_number), std::move(entry.name),
                        LookupResult{inode, node_version_, is_retriable}});
    if (is_symlink) return &lookups_.back();
  }
  if (end.error != 0)
    lookups_.push_back({parent, names.at(response.entries.size()), Status{end.error}});
  return &lookups_.back();
}

Status PathPrefetch::fetch_pending_path(KernelRequest& request, const KnownInode& directory) {
  InnerPath rest = std::move(pending_paths_.front());
  pending_paths_.pop_front();
  // Such a path follows its last symlink even in an lstat.
  const bool ends_with_dot =
      std::string_view(rest.path).substr(0, rest.path.find_last_not_of('/') + 1).ends_with("/.");
  const bool needs_directory = rest.path.ends_with('/') || ends_with_dot;
  const std::vector<std::string> names = take_names(rest.path);
  if (!names.empty()) {
    const size_t previous_count = lookups_.size();
    ASSIGN_OR_RETURN(last,
                     fetch_lookups(request, directory, names, call_->is_stat && rest.path.empty(),
                                   /*may_end_path=*/rest.path.empty()));
    Result<LookupResult> result = last->result;
    if (!result.get_status().is_ok()) {
      target_ = 0;
      return {};
    }
    const KnownInode& inode = result.get_value().inode;
    rest.directory = inode.attributes.inode_number;
    const std::span unresolved = std::span(names).subspan(lookups_.size() - previous_count);
    const bool is_final = unresolved.empty() && rest.path.empty() && !needs_directory;
    if (S_ISLNK(inode.attributes.mode) && (!is_final || call_->follows_final_symlink)) {
      is_indirect_ = true;
      std::string path = inode.symlink_target;
      for (const std::string& name : unresolved) path += "/" + name;
      if (needs_directory || !rest.path.empty()) path += "/" + rest.path;
      symlink_paths_.emplace_back(inode.attributes.inode_number, path);
      rest = {last->directory, std::move(path)};
      if (rest.path.starts_with('/')) {
        std::optional<InnerPath> inner = resolve_path(request, *call_, {AT_FDCWD, rest.path});
        if (!inner) return {};
        rest = std::move(*inner);
      }
    }
  }
  add_pending_path(request, std::move(rest));
  return {};
}

bool PathPrefetch::try_defer_fetch(const KernelRequest& request, const Attributes& entry) {
  // The reply can make the kernel discard a later one, which only refresh_kernel_permissions
  // repairs. The lookup in an ancestor of a sealed tree may be skipped.
  const bool is_deferred = deferrable_count_ > 0 && can_open_by_handle() &&
                           !request.file_system.sealed.has_holds() &&
                           is_access_certain(request, entry, W_OK | X_OK);
  deferrable_count_ = is_deferred ? deferrable_count_ - 1 : 0;
  deferred_node_ = is_deferred ? request.node : 0;
  return is_deferred;
}

Status PathPrefetch::make_deferred_fetch(KernelRequest& request) {
  const KernelNodeId node = std::exchange(deferred_node_, 0);
  deferrable_count_ = 0;
  const uint64_t inode_number = request.nodes.get_inode_number(node);
  ASSIGN_OR_RETURN(entry, request.file_system.inodes.find_inode(inode_number));
  if (const Status status = fetch_pending_path(request, entry); status.error == EINTR)
    return status;
  const auto fetched = attributes_.find(entry.attributes.inode_number);
  ASSIGN_OR_RETURN(current, fetched != attributes_.end() ? fetched->second
                                                         : request.refresh_inode(inode_number));
  if (fetched != attributes_.end())
    request.file_system.inodes.update_inode(inode_number, {entry.handle, current});
  return check_access_by_credentials(request, node, current, X_OK);
}

void PathPrefetch::add_pending_path(const KernelRequest& request, InnerPath path) {
  for (; peek_component(path.path) == ".."; take_component(path.path)) {
    const Lookup* lookup = find_lookup_of(path.directory);
    const std::optional<uint64_t> parent =
        lookup != nullptr ? lookup->directory
                          : find_known_parent(request.file_system.inodes, path.directory);
    if (!parent) return;
    path.directory = *parent;
  }
  if (path.path.empty()) {
    target_ = path.directory;
  } else {
    pending_paths_.push_front(std::move(path));
  }
}

Status PathPrefetch::fetch_stat_target(KernelRequest& request) {
  // The kernel's getattr there will discard the results, so that part stays pending.
  std::deque<InnerPath> path_at_entry;
  for (int count = 0; count < kMaxPartCount && !pending_paths_.empty(); ++count) {
    const uint64_t directory = pending_paths_.front().directory;
    if (directory == paths_.front().directory && path_at_entry.empty())
      path_at_entry = pending_paths_;
    Lookup* lookup = find_lookup_of(directory);
    ASSIGN_OR_RETURN(inode, lookup != nullptr
                                ? lookup->result.get_value().inode
                                : request.file_system.inodes.find_reported_inode(directory));
    RETURN_IF_ERROR(fetch_pending_path(request, inode));
  }
  pending_paths_ = std::move(path_at_entry);
  return {};
}

PathPrefetch::Lookup* PathPrefetch::find_lookup_of(uint64_t inode_number) {
  const auto lookup = std::ranges::find_if(lookups_, [&](Lookup& candidate) {
    return candidate.result.get_status().is_ok() &&
           candidate.result.get_value().inode.attributes.inode_number == inode_number;
  });
  return lookup == lookups_.end() ? nullptr : &*lookup;
}

bool PathPrefetch::needs_times(const KernelRequest& request, uint64_t directory) const {
  if (!may_return_times()) return false;
  if (has_left_mount_) return true;  // A symlink of the other file system can lead anywhere.
  // After the last predicted lookup, another directory shows that the prediction may be wrong.
  if (target_) return directory == *target_ || lookups_.empty();
  if (request.file_system.sealed.has_holds())
    return true;  // The next lookup may have been skipped.
  // A path that returns to the entry looks like the start of another call.
  return lookups_.empty() || lookups_.front().directory != directory || paths_.empty() ||
         paths_.front().directory == directory;
}

// Threads that start together have ids at regular intervals.
PathPrefetchTable::Bucket& PathPrefetchTable::get_bucket(pid_t thread) {
  return buckets_[absl::HashOf(thread) % buckets_.size()];
}

std::unique_ptr<PathPrefetch> PathPrefetchTable::take_prefetch(pid_t thread) {
  Bucket& bucket = get_bucket(thread);
  const std::lock_guard lock(bucket.mutex);
  const auto entry = std::find_if(bucket.prefetches.rbegin(), bucket.prefetches.rend(),
                                  [&](const auto& stored) { return stored.first == thread; });
  if (entry == bucket.prefetches.rend()) return std::make_unique<PathPrefetch>();
  std::unique_ptr<PathPrefetch> prefetch = std::move(entry->second);
  bucket.prefetches.erase(std::prev(entry.base()));
  return prefetch;
}

void PathPrefetchTable::store_prefetch(pid_t thread, std::unique_ptr<PathPrefetch> prefetch) {
  Bucket& bucket = get_bucket(thread);
  const std::lock_guard lock(bucket.mutex);
  if (bucket.prefetches.size() == kMaxBucketSize)
    bucket.prefetches.erase(bucket.prefetches.begin());
  bucket.prefetches.emplace_back(thread, std::move(prefetch));
}

}  // namespace canopy::fuse
