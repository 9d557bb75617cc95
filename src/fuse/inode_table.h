// The inodes that the kernel refers to. The mount's root directory is stored under
// kRootInodeNumber.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <mutex>

#include "base/ids.h"
#include "base/result.h"
#include "canopy/types.h"
#include "fuse/session.h"
#include "fuse/spinning_mutex.h"

namespace canopy::fuse {

struct KnownInode {
  Handle handle;
  Attributes attributes;
  // SessionStatus::sequence before the last request that found the inode linked was sent.
  uint64_t linked_sequence = 0;
  std::string symlink_target;
  uint64_t parent_inode_number = kRootInodeNumber;  // At the last lookup or local rename.
  uint64_t generation = 0;  // Changes when the kernel has forgotten the inode and finds it again.
  Nanoseconds linked_ctime_ns = 0;  // The highest ctime with which the InodeTable saw it linked.
};

// Thread-safe. Responses can arrive out of order, so the table keeps the latest inode. A salvage
// can take an inode back, and ends all sessions, so the first response in a session always counts.
class InodeTable {
 public:
  InodeTable(const KnownInode& root, const Session& session)
      : session_(session), entries_{{kRootInodeNumber, {root, 1}}} {}

  // Fails with ESTALE.
  Result<KnownInode> find_inode(uint64_t inode_number) const;
  // The same by st_ino, which differs for the root of a mounted subtree.
  Result<KnownInode> find_reported_inode(uint64_t reported_number) const;
  // All zero for an unknown inode.
  Attributes find_attributes(uint64_t inode_number) const;
  // Counts one reference of the kernel.
  void add_reference(const KnownInode& inode);
  void remove_references(uint64_t inode_number, uint64_t count);
  // Ignores an inode without references.
  void update_inode(uint64_t inode_number, const KnownInode& inode);
  // The same. This mount has probably renamed the inode to `name` in `parent_inode_number`.
  void record_rename(uint64_t inode_number, uint64_t parent_inode_number, std::string_view name);
  // Calls `execute` with `handle`, and after ESTALE with each other handle that may lead to the
  // inode, because a handle expires some time after a rename.
  Result<Response> execute_with_handles(
      uint64_t inode_number, const Handle& handle,
      absl::FunctionRef<Result<Response>(const Handle&)> execute) const;

  // The time of a write: `wall_time_ns`, or later, so that it follows each earlier result and each
  // ctime in the table.
  Nanoseconds issue_time(Nanoseconds wall_time_ns);

 private:
  struct Entry {
    KnownInode inode;
    uint64_t reference_count = 0;
    uint64_t observed_sequence = 0;  // The highest `linked_sequence` of any response.
    Handle renamed_handle;  // Valid if this mount's last rename has carried an inline inode.
  };

  // Requires `mutex_`.
  void merge_inode(Entry& entry, const KnownInode& observed);

  const Session& session_;
  mutable SpinningMutex mutex_;
  absl::flat_hash_map<uint64_t, Entry> entries_;
  Nanoseconds latest_time_ns_ = 0;
  uint64_t last_generation_ = 0;
};

}  // namespace canopy::fuse
