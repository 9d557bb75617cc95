// Predicts the getattrs of a call's entry (see path_prefetch.h) that do not start the call.
//
// If a call changes a name directly in its entry, the kernel checks that directory several times:
//
//   open with O_CREAT    getattr, GETATTR, lookup, create
//   mkdir, unlink, ...   getattr, lookup, GETATTR, mkdir
//   rename               getattr, GETATTR, lookup, lookup, GETATTR, GETATTR, rename
//
// Those in capitals need no request to the cluster. One is expected only while the mode permits the
// change whatever the caller's groups and capabilities are, so the kernel does not end the call
// before it, and outdated attributes cannot refuse anything. The servers check the change itself.
//
// A read-only mount or a security module can still end a call after its lookup. If an identical
// call follows at once, its first getattr passes for an expected one, but a lookup comes next
// instead of the change. That lookup then checks the search permission again.
#pragma once

#include <span>

#include "fuse/kernel/inner_path.h"
#include "model/client_messages.h"

namespace canopy::fuse {

// The state of one system call. Not thread-safe.
class ExpectedChecks {
 public:
  ExpectedChecks() = default;
  // Follows a getattr that has fetched `entry` and, if `is_name_absent`, ENOENT for the first name.
  // `uid` and `gid` are the caller's.
  ExpectedChecks(const SystemCall& call, std::span<const InnerPath> paths, const Attributes& entry,
                 bool is_name_absent, uint32_t uid, uint32_t gid, Nanoseconds now_ns);

  // Whether a getattr of the entry at `now_ns` is an expected one. Counts it.
  bool accept_getattr(Nanoseconds now_ns);
  // Whether the current lookup may belong to a later call than the entry's attributes do.
  bool is_lookup_unexpected() const { return has_accepted_final_check_; }
  // `error` is 0 if the name exists.
  void record_lookup(uint64_t directory, const std::string& name, int error, Nanoseconds now_ns);

 private:
  NameChange change_ = NameChange::kOther;
  InnerPath last_name_;
  int final_check_count_ = 0;  // Of the getattrs that follow the lookup of `last_name_`.
  int remaining_count_ = 0;
  Nanoseconds deadline_ns_ = 0;
  bool has_seen_lookup_ = false;
  bool has_accepted_final_check_ = false;
};

}  // namespace canopy::fuse
