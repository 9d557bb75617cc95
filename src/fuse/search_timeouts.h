// Decides when the reply to the lookup of a directory may have an attribute timeout, which saves
// the getattr for its search permission.
//
// Each call that reaches a directory by a name sends a lookup, and so gets current permissions. A
// timeout only affects calls that need more than those, or that reach the directory in another way:
//
// - A call that may end there, or ascend to it, *suspends* the timeouts until it has ended.
// - A call that may leave a descriptor, a working directory or a mount there *disables* them.
//
// Both first invalidate the kernel's attributes, which also discards replies that it has not
// applied yet. So no answer depends on the duration of a timeout. See journal/mount-requests.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>

#include "base/ids.h"
#include "fuse/node_table.h"

namespace canopy::fuse {

// One system call, or several identical ones.
struct CallLifetime {
  CallLifetime(pid_t caller, std::optional<int64_t> call_number)
      : thread(caller), number(call_number) {}

  const pid_t thread;
  const std::optional<int64_t> number;
  std::atomic<bool> has_ended = false;
};

// Thread-safe.
class SearchTimeouts {
 public:
  // Makes the kernel fetch the attributes of a node again.
  using Invalidator = absl::FunctionRef<void(KernelNodeId)>;

  explicit SearchTimeouts(CallProbe has_left_call) : has_left_call_(std::move(has_left_call)) {}

  // Whether the reply to a pending lookup, which has found `node`, may have a timeout.
  bool try_grant_timeout(KernelNodeId node, Nanoseconds now_ns);
  void suspend_timeouts(KernelNodeId node, std::shared_ptr<CallLifetime> call,
                        Invalidator invalidate);
  void disable_timeouts(KernelNodeId node, Invalidator invalidate);
  // For a node that the kernel has forgotten.
  void remove_node(KernelNodeId node);

 private:
  struct Suspension {
    std::shared_ptr<CallLifetime> call;
    uint64_t id = 0;  // An identical call may suspend the timeouts again during a probe.
  };

  struct Directory {
    bool is_disabled = false;
    bool may_have_timeout = false;
    std::vector<Suspension> suspensions;
    Nanoseconds next_probe_ns = 0;
  };

  // A thread that makes no further call does not report the end of its last one. Unlocks meanwhile.
  void probe_calls(KernelNodeId node, std::unique_lock<SpinningMutex>& lock);

  const CallProbe has_left_call_;
  SpinningMutex mutex_;  // Guards the members below. Held during an invalidation.
  absl::flat_hash_map<KernelNodeId, Directory> directories_;
  uint64_t suspension_count_ = 0;
};

}  // namespace canopy::fuse
