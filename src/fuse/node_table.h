// Assigns the node ids by which the kernel refers to inodes. See journal/mount-renames.md.
//
// An inode normally has one node, because page caches, pipes and dentries belong to a node. It gets
// another one where the kernel would mishandle a rename by another mount:
//
// - If both names of a rename yield one node, the kernel reports success without a request.
// - A directory node has one dentry. Moving it to another parent fails with ESTALE unless a lock is
//   free, which it never is during a rename.
// - A rename fails without a request if one name's dentry is an ancestor of the other's.
//
// So a directory node has a name only while its dentry is certain to be below that parent. The
// kernel moves a dentry some time after the reply, when the calling thread runs again.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <functional>
#include <mutex>

#include "base/result.h"
#include "fuse/reported_permissions.h"
#include "fuse/size_range.h"
#include "fuse/spinning_mutex.h"

namespace canopy::fuse {

using KernelNodeId = uint64_t;
constexpr KernelNodeId kRootNode = 1;

struct EntryName {
  KernelNodeId parent = 0;  // 0 if unknown.
  std::string name;

  bool operator==(const EntryName&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash,
                            const EntryName& entry) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), entry.parent, entry.name);
  }
};

struct LookupContext {
  pid_t thread = 0;
  // NodeTable::get_version() before both the request to the cluster, which may have been a
  // prefetch, and the kernel's search for the dentry.
  uint64_t version = 0;
  bool is_retriable = false;    // Whether the kernel repeats the system call after an ESTALE.
  bool needs_new_node = false;  // Whether the source of the caller's rename may have the usual one.
};

// The state of an inode without writers, which every change of its contents alters.
struct ContentStamp {
  int64_t ctime_ns = 0;
  uint64_t content_version = 0;

  bool operator==(const ContentStamp&) const = default;
};

// A directory whose dentry is `distance` levels above that of `descendant`.
struct CachedAncestor {
  KernelNodeId node = 0;
  KernelNodeId descendant = 0;
  int distance = 0;
};

// Whether `thread` is certain to be outside the system call `call_number`, which may be unknown.
using CallProbe = std::function<bool(pid_t thread, std::optional<int64_t> call_number)>;

// Thread-safe.
class NodeTable {
 public:
  explicit NodeTable(CallProbe has_left_call);

  // Increases whenever a node is given a name.
  uint64_t get_version() const { return version_; }
  // Returns 0 for a node without references.
  uint64_t get_inode_number(KernelNodeId node) const;

  // Call for each request that `thread` waits for, before the other functions.
  void begin_lookup(pid_t thread, const EntryName& name);
  // `is_new_call` must be false if the thread's previous getattr may belong to this system call.
  void begin_getattr(pid_t thread, KernelNodeId node, std::optional<int64_t> call_number,
                     bool is_new_call);
  void begin_other_request(pid_t thread, KernelNodeId node);

  // Selects the node with which to answer that `name` has `attributes`, and counts one reference.
  KernelNodeId add_reference(const LookupContext& context, const EntryName& name,
                             const Attributes& attributes);
  // Fails for a node without references.
  bool try_add_reference(KernelNodeId node);
  void remove_references(KernelNodeId node, uint64_t count);
  // Call before the reply to a successful rename, which moves the dentries that `thread` has found.
  void record_rename(pid_t thread, const EntryName& source, const EntryName& destination,
                     bool is_exchange);
  // If the last two lookups of `thread` belong to a rename: whether the node of one is above the
  // parent of the other.
  std::optional<CachedAncestor> find_rename_ancestor(pid_t thread) const;
  // If the last lookup of `thread`, which has found `attributes`, is that of a rename's
  // destination, and the source has got that name since its own lookup: the name of the source.
  std::optional<EntryName> find_renamed_source(pid_t thread, const Attributes& attributes) const;
  // The directory in which a recent lookup of `name` by `thread` has yielded `node`, or 0. `node`
  // is no directory, and only directories and symlinks have been looked up since.
  KernelNodeId find_lookup_parent(pid_t thread, KernelNodeId node, std::string_view name) const;
  // Makes the next lookup of this directory yield a new node.
  void supersede_node(KernelNodeId node);

  // The nodes below one of which the dentry of a directory is; 0 stands for none.
  std::array<KernelNodeId, 2> list_possible_parents(KernelNodeId directory) const;
  // The ctime that a directory had before its parent was last compared with that of its dentry.
  int64_t get_parent_check_ctime(KernelNodeId directory) const;
  void set_parent_check_ctime(KernelNodeId directory, int64_t ctime_ns);
  EntryName get_name(KernelNodeId node) const;
  // Whether the kernel can have no dentry of the inode but one for `name`.
  bool is_only_name(uint64_t inode_number, const EntryName& name) const;
  // The node that was last given `name`, or 0.
  KernelNodeId find_named_node(const EntryName& name) const;
  // Call before the reply to a removal of a name of `node`, which may be 0. Returns whether that
  // was the only dentry of its inode: it has no other node, and has had one name at a time.
  bool record_removal(KernelNodeId node);

  // See ReportedPermissions. A node without references has no reports.
  void report_permissions(KernelNodeId node, const InodePermissions& permissions);
  void confirm_permissions(KernelNodeId node, const InodePermissions& permissions);
  void report_acl(KernelNodeId node, const InodePermissions& permissions);
  ReportedPermissions get_reported_permissions(KernelNodeId node) const;

  // All opens of a regular file share one page cache. So this fails with ESTALE if the file is open
  // through another node; the kernel then repeats its lookup, which yields that node.
  Status add_open(KernelNodeId node);
  void remove_open(KernelNodeId node);
  // Leaves the page cache of `node`, which may be 0, to its current opens. Until those end, further
  // opens of it fail with ESTALE, and lookups yield another node.
  void retire_node(KernelNodeId node);
  // The state for which the kernel's pages and attributes of `node` were last revalidated.
  ContentStamp get_content_stamp(KernelNodeId node) const;
  void set_content_stamp(KernelNodeId node, const ContentStamp& stamp);
  // Precedes each reply with a size.
  void report_size(KernelNodeId node, uint64_t size);
  // Replaces the sizes that the kernel can have. While a file is open, its CachedSize knows them.
  SizeRange exchange_sizes(KernelNodeId node, SizeRange sizes);

 private:
  struct Node {
    uint64_t inode_number = 0;
    EntryName name;  // For a directory, the location of its dentry.
    uint64_t reference_count = 0;
    KernelNodeId last_parent = 0;  // Outlives `name`, like the parent of an invalidated dentry.
    KernelNodeId unconfirmed_parent = 0;  // The kernel may or may not have moved the dentry there.
    bool is_move_repeatable =
        false;                      // Whether nothing but that move has affected the dentry since.
    bool may_have_aliases = false;  // Dentries with other names.
    bool is_name_removed = false;   // Since the last lookup, so that `name` has no dentry.
    uint64_t retired_open_count = 0;  // The opens that remain since retire_node.
    uint64_t name_version = 0;
    int64_t parent_check_ctime_ns = 0;
    ReportedPermissions permissions;
    SizeRange sizes;
    ContentStamp content_stamp;
  };

  struct InodeNodes {
    absl::InlinedVector<KernelNodeId, 1> nodes;  // Oldest first.
    KernelNodeId opened_node = 0;                // The last one that was opened.
    uint64_t open_count = 0;
  };

  struct Lookup {
    EntryName name;
    KernelNodeId node = 0;
    int64_t ctime_ns = 0;
  };

  // A reply that makes the kernel put the dentry of a directory below a parent.
  struct Placement {
    KernelNodeId node = 0;
    KernelNodeId former_parent = 0;  // Set by a rename.
  };

  // The lookups of a thread since its last other request. A permission check precedes every lookup
  // but that of a rename's destination, so two names are the source and the destination of a
  // rename. The kernel may look up each of them twice.
  struct ThreadLookups {
    Lookup previous;
    Lookup latest;
    std::array<Lookup, 2> rename_lookups;  // The last such pair, until its rename.
    // The last inode that is no directory or symlink, and the symlinks since. Outlasts other
    // requests.
    std::vector<Lookup> recent_files;
    std::optional<int64_t> call_number;
    // From the last reply. The thread's next request proves that the kernel has applied them.
    std::vector<Placement> placements;
    // The directory whose dentry the kernel was asked to move. Until the thread continues there,
    // it may be in the call's only retry. The node is 0 once the thread has continued elsewhere.
    std::optional<Lookup> unconfirmed_move;
    // Whether the current system call may have started a move. Outlasts requests such as READLINK,
    // which a retry sends before it repeats the lookup.
    bool has_started_move = false;
  };

  // These require `mutex_`. The selections return 0 if the inode needs a new node.
  KernelNodeId select_file_node(const InodeNodes& inode) const;
  KernelNodeId select_directory_node(const InodeNodes& inode, const EntryName& name,
                                     uint64_t version) const;
  // Whether answering with `node` would break a rename whose source is `previous`.
  static bool conflicts_with_source(const InodeNodes& inode, KernelNodeId node,
                                    const Attributes& attributes, const Lookup& previous);
  KernelNodeId create_node(InodeNodes& inode, const Attributes& attributes);
  bool can_move_directory(KernelNodeId node, KernelNodeId new_parent, uint64_t version,
                          bool may_repeat_move) const;
  void start_move(ThreadLookups& lookups, const Lookup& move);
  bool has_pending_placement(KernelNodeId node, KernelNodeId new_parent) const;
  ThreadLookups& begin_request(pid_t thread, KernelNodeId node);
  static void end_lookups(ThreadLookups& lookups);
  void end_placements(ThreadLookups& lookups);
  void move_renamed_node(ThreadLookups& lookups, KernelNodeId node, const EntryName& old_name,
                         const EntryName& new_name);
  std::optional<CachedAncestor> find_ancestor(KernelNodeId ancestor, KernelNodeId descendant) const;
  void confirm_move(ThreadLookups& lookups, KernelNodeId node);
  void set_name(KernelNodeId node, const EntryName& name);
  KernelNodeId erase_name(const EntryName& name);
  void remove_ended_threads();

  const CallProbe has_left_call_;
  mutable SpinningMutex mutex_;
  std::atomic<uint64_t> version_ = 0;
  KernelNodeId next_node_ = kRootNode + 1;
  absl::flat_hash_map<KernelNodeId, Node> nodes_;
  absl::flat_hash_map<uint64_t, InodeNodes> inodes_;
  absl::flat_hash_map<EntryName, KernelNodeId> names_;  // The last node that was given each name.
  absl::flat_hash_map<pid_t, ThreadLookups> threads_;
  size_t thread_cleanup_size_ = 0;
};

}  // namespace canopy::fuse
