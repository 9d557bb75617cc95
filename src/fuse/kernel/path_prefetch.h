// Turns the getattrs and lookups of one path into one request to the cluster.
//
// The kernel caches no entry. For each component of a path it sends a getattr of the directory, to
// check the search permission, and then a lookup. SearchTimeouts saves that getattr only where no
// call can start. So a system call's first request is a getattr of the directory at which its first
// path enters the mount: its *entry*.
//
// A FUSE request does not identify its system call. Two rules ensure that a result only answers
// the call during which it was fetched:
//
// 1. Each request reads the thread's system call from /proc, and each getattr also resolves the
//    entry. The results are discarded if either has changed or is unknown. The lookup of an inner
//    name is exempt if it follows the getattr of its directory, which has just made that check. So
//    is one that follows the grant of a search timeout, since no call can start in that directory.
// 2. Every getattr of the entry discards them too, since it may start an identical call.
//
// After a lookup in the entry, that getattr is more likely the check for a change of the name. If
// the known attributes permit that, they answer it, and the fetch is *deferred*. Only an identical
// call then sends another lookup, which makes the fetch and checks the search permission again.
//
// The kernel does cache sealed trees and the names on the way to them. So it may skip a predicted
// lookup, and a call whose entry is sealed gets no prefetch.
//
// See journal/mount-lookups.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "fuse/inode_table.h"
#include "fuse/kernel/path_access.h"
#include "fuse/node_table.h"
#include "fuse/search_timeouts.h"

namespace canopy::fuse {

class KernelRequest;

struct LookupResult {
  KnownInode inode;
  uint64_t node_version = 0;    // As in LookupContext.
  bool is_retriable = false;    // As in LookupContext.
  bool needs_new_node = false;  // As in LookupContext.
};

// What has been fetched for the current system call of one thread. Identifies inodes by st_ino.
class PathPrefetch {
 public:
  // Must precede every getattr that is not on an open file. Returns whether the system call is
  // known to differ from that of the thread's previous getattr.
  bool begin_getattr(const KernelRequest& request, uint64_t inode_number);
  std::optional<int64_t> get_call_number() const {
    return call_ ? std::optional(call_->number) : std::nullopt;
  }
  // The paths of the system call, up to the first that is unknown or outside the mount.
  const std::vector<InnerPath>& get_paths() const { return paths_; }
  // Whether a path has ".." and starts in a sealed directory, whose getattr may be skipped, or is
  // that of a getxattr of ".." with an unknown entry.
  bool may_ascend_unseen() const { return may_ascend_unseen_; }
  // Whether the caller is still in the system call of get_paths, and that is no readlink(2).
  bool may_follow_symlink(const KernelRequest& request);
  // For each predicted traversal of `symlink`: its target, followed by the rest of the path.
  std::vector<std::string> list_symlink_paths(uint64_t symlink) const;
  // The attributes of `inode`, unless the caller must fetch them. The times of a directory omit
  // changes to its entries only if the system call does not return them.
  Result<std::optional<Attributes>> find_attributes(KernelRequest& request,
                                                    const KnownInode& inode);
  bool is_stat() const { return call_ && call_->is_stat; }
  // Whether the getattr of a directory may be the one whose times the system call returns.
  bool may_return_times() const { return !call_ || call_->is_stat; }
  // Precedes the reply to a getattr with `attributes`, which the kernel may discard. Checks the
  // access that the system call is known to need, with the errors of check_node_access.
  Status check_predicted_access(KernelRequest& request, const Attributes& attributes);

  // Whether the caller's current system call has stored the inode's attributes in the InodeTable.
  bool has_current_attributes(const KernelRequest& request, uint64_t inode_number);

  // Checks the search permission unless check_predicted_access has done so. That is preferable:
  // after a refused lookup, some kernels invalidate the dentry for all users, and detach mounts
  // below it.
  Result<LookupResult> lookup_name(KernelRequest& request, const KnownInode& directory,
                                   const std::string& name);
  // Follows lookup_name. Whether that has found `inode_number` at the end of the path of a mkdir.
  bool is_mkdir_target(uint64_t inode_number) const {
    return !paths_.empty() && is_mkdir(*call_) && target_ == inode_number && lookups_.empty() &&
           pending_paths_.empty();
  }
  // Records attributes that were fetched during the current request.
  void add_attributes(const Attributes& attributes);

  // These serve SearchTimeouts.

  bool is_last_lookup_predicted() const { return is_last_lookup_predicted_; }
  // Follows the lookup of `directory`. Whether the system call only looks up one name there.
  bool only_searches(uint64_t directory) const;
  // Whether the system call may reach a directory through "..".
  bool may_ascend() const;
  // Whether the system call may leave a reference to a directory without opening it.
  bool may_retain_directory() const;
  std::shared_ptr<CallLifetime> get_call_lifetime(const KernelRequest& request);
  // The kernel may skip the getattr after this lookup. `granted_directory` is its result if the
  // reply has a search timeout, or else 0.
  void allow_skipped_getattr(uint64_t granted_directory);
  // Whether allow_skipped_getattr was called for the thread's previous lookup or getattr.
  bool take_optional_getattr() { return std::exchange(is_getattr_optional_, false); }

 private:
  struct Lookup {
    uint64_t directory = 0;
    std::string name;
    Result<LookupResult> result;
    bool is_search_checked = false;
  };

  // Appends the lookups of `names` to `lookups_`, up to the first that fails. Returns the last.
  // `may_end_path` is false if another component follows `names`.
  Result<const Lookup*> fetch_lookups(KernelRequest& request, const KnownInode& directory,
                                      const std::vector<std::string>& names, bool with_times,
                                      bool may_end_path);
  // Fetches the first of `pending_paths_`, up to a symlink or "..", and keeps the rest pending.
  Status fetch_pending_path(KernelRequest& request, const KnownInode& directory);
  // For a getattr of the entry.
  bool try_defer_fetch(const KernelRequest& request, const Attributes& entry);
  Status make_deferred_fetch(KernelRequest& request);
  void add_pending_path(const KernelRequest& request, InnerPath path);
  // Fetches the rest of a stat's path, so that `target_` is known before the first reply.
  Status fetch_stat_target(KernelRequest& request);
  // Returns the unsent lookup that yields `inode_number`, or null.
  Lookup* find_lookup_of(uint64_t inode_number);
  // For a path whose lookups do not show which directories it searches, or where it ends.
  Status check_indirect_access(KernelRequest& request, const Attributes& directory);
  bool are_paths_known() const { return call_ && paths_.size() == call_->paths.size(); }
  bool needs_times(const KernelRequest& request, uint64_t directory) const;

  FileDescriptor proc_file_;
  uint64_t checked_directory_ = 0;    // Of the last getattr, until the next lookup.
  bool starts_pending_path_ = false;  // Whether the inode of the last getattr did.
  std::optional<SystemCall> call_;
  std::vector<InnerPath> paths_;  // Of `call_`. The first starts at the entry.
  uint64_t node_version_ = 0;     // NodeTable::get_version() during the last getattr.
  // Only affects what is prefetched next.
  std::deque<InnerPath> pending_paths_;
  std::deque<Lookup> lookups_;  // That the kernel has not sent yet.
  absl::flat_hash_map<uint64_t, Attributes> attributes_;
  std::vector<std::pair<uint64_t, std::string>> symlink_paths_;
  std::optional<uint64_t> target_;  // Where the last fetched path ends; 0 if it fails.
  bool is_indirect_ = false;        // Whether a path has ".", ".." or a symlink.
  std::optional<RequiredAccess> required_access_;
  bool may_ascend_unseen_ = false;
  size_t deferrable_count_ = 0;             // Of the next getattrs of the entry.
  KernelNodeId deferred_node_ = 0;          // Of the entry, while its fetch is deferred.
  Attributes stat_attributes_;              // Of the last name of a stat, with all times.
  std::shared_ptr<CallLifetime> lifetime_;  // Of `call_`, or null.
  uint64_t granted_directory_ = 0;          // Until the next lookup or getattr.
  bool is_getattr_optional_ = false;
  bool is_last_lookup_predicted_ = false;
  bool has_unpredicted_symlink_ = false;
  uint64_t entered_directory_ = 0;  // The last lookup's result, if one in it is predicted.
  bool has_left_mount_ = false;     // Whether `call_` may have crossed a mount point below it.
};

// Carries a PathPrefetch from one request of a thread to its next one. Thread-safe.
class PathPrefetchTable {
 public:
  // Calls `use` with the PathPrefetch of `thread`, which is empty if another thread has evicted it.
  // The reply to the thread's request must follow the return.
  template <typename Function>
  auto use_prefetch(pid_t thread, Function use) {
    std::unique_ptr<PathPrefetch> prefetch = take_prefetch(thread);
    auto result = use(*prefetch);
    store_prefetch(thread, std::move(prefetch));
    return result;
  }

 private:
  // Each holds a descriptor.
  static constexpr size_t kMaxBucketSize = 16;

  struct Bucket {
    SpinningMutex mutex;
    // The least recently used comes first.
    std::vector<std::pair<pid_t, std::unique_ptr<PathPrefetch>>> prefetches;
  };

  Bucket& get_bucket(pid_t thread);
  std::unique_ptr<PathPrefetch> take_prefetch(pid_t thread);
  void store_prefetch(pid_t thread, std::unique_ptr<PathPrefetch> prefetch);

  std::vector<Bucket> buckets_{64};
};

}  // namespace canopy::fuse
