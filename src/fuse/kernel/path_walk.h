// Turns the lookups of one system call into one request.
//
// The kernel caches no entry and no attribute, so it sends a lookup for each component of each
// path. The first one reads the path from the caller and looks up all of it; the others consume
// those results. A wrong prediction costs a request, and is never used as an answer.
#pragma once

#include <array>
#include <mutex>

#include "fuse/inode_table.h"
#include "fuse/kernel/calling_thread.h"
#include "io/system_clock.h"

namespace canopy::fuse {

class PathWalk {
 public:
  // The result of this lookup, if it is the next one that was prefetched.
  std::optional<Result<KnownInode>> take_result(uint64_t directory, std::string_view name);
  // `name`, followed by the names that `thread` will probably look up next.
  std::string predict_path(pid_t thread, std::string_view name);
  // Stores the response to a kEachName request for the predicted path.
  void store_results(uint64_t directory, uint64_t linked_sequence, Response response);
  void follow_symlink(std::string_view target);

  // Whether the last lookup returned this inode for the last component of the call's path.
  bool has_ended_at(uint64_t inode_number) const {
    return position_ == inode_number && names_.empty();
  }
  const std::optional<SystemCall>& get_system_call() const { return system_call_; }
  // Whether `thread` is in a system call with the number and arguments of this walk's call.
  bool is_call_current(pid_t thread) const {
    return system_call_ && system_call_ == SystemCall::read_current(thread);
  }
  bool has_results() const { return !results_.empty(); }
  bool is_for_two_paths() const { return system_call_ && system_call_->has_two_paths(); }
  bool is_for_rename() const { return system_call_ && system_call_->is_rename(); }
  bool is_for_stat() const { return system_call_ && system_call_->is_stat(); }
  // The complete attributes of the last name that was prefetched for a stat; otherwise all zero.
  const Attributes& get_stat_attributes() const { return stat_attributes_; }

  uint64_t node_version = 0;  // NodeTable::get_version() before the last request.

 private:
  struct DeferredLookup {
    uint64_t directory = 0;
    std::string name;
    Result<KnownInode> result;
  };

  void prepend_path(std::string_view path);
  // Drops the names before `name`, or all.
  void skip_to_name(std::string_view name);

  std::optional<SystemCall> system_call_;
  // Both are stacks, with the next lookup at the back. "" separates paths.
  std::vector<std::string> names_;
  std::vector<Result<KnownInode>> results_;
  uint64_t position_ = 0;  // The inode that the next result is relative to.
  Attributes stat_attributes_;
  // A rename looks up its source only after the ancestors of its destination.
  std::optional<DeferredLookup> rename_source_;
};

// Carries a walk from one request of a thread to its next one. Thread-safe.
class PathWalkTable {
 public:
  void store_walk(pid_t thread, PathWalk walk);
  // Returns an empty walk unless the thread's previous request has just stored one.
  PathWalk take_walk(pid_t thread);

 private:
  struct Slot {
    std::mutex mutex;
    pid_t thread = 0;
    Nanoseconds stored_ns = 0;
    PathWalk walk;
  };

  std::vector<Slot> slots_{1024};
};

}  // namespace canopy::fuse
