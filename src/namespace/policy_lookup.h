// Finds the quotas and the trash policy that apply in a directory. Each policy is stored once, in
// its top directory. See journal/quotas.md.
#pragma once

#include <memory>
#include <vector>

#include "namespace/record_reader.h"

namespace canopy {

struct QuotaRoot {
  InodeAddress address;
  Quota quota;
};

// The policies of a directory and its ancestors.
struct PolicyScope {
  std::vector<QuotaRoot> quota_roots;  // Innermost first.
  // Those of `quota_roots`. Beyond kMaxPolicyDepth, also those in which the last ancestor counts.
  QuotaIds quota_ids;
  Recount recount;           // The union of those that are pending.
  TrashPolicy trash_policy;  // The nearest one.
  InodeAddress trash_top;    // If that is enabled.
  bool is_complete = true;   // Otherwise it omits the ancestors beyond kMaxPolicyDepth.
};
using SharedPolicyScope = std::shared_ptr<const PolicyScope>;

// Also ends the walk of a deposed primary, whose outdated records can form a cycle.
inline constexpr uint32_t kMaxPolicyDepth = 4096;

// One per shard. Volatile. Execution::reuse_reads validates a cached scope before each use.
class PolicyLookup {
 public:
  // Reads the ancestors through grants, also those in the trash. Reads only the root directory, and
  // returns an empty scope, if the cluster has never had a policy of `kind`. Fails with ESTALE if
  // an ancestor is gone.
  Result<SharedPolicyScope> find_scope(Execution& execution, const Node& directory,
                                       PolicyKind kind);
  // Whether the cluster may ever have had a policy of `kind`.
  Result<bool> is_kind_used(Execution& execution, PolicyKind kind);

 private:
  struct CachedScope {
    uint64_t inode_number = 0;
    uint32_t depth = 0;  // The number of directories that `stamp` covers.
    ReadStamp stamp;
    SharedPolicyScope scope;
  };
  static constexpr size_t kCacheSize = 4096;

  Result<uint8_t> read_unused_kinds(Execution& execution);
  Result<SharedPolicyScope> read_scope(Execution& execution, const InodeAddress& address);
  // Adds the reads to `result.stamp`, which must be open.
  Status walk_ancestors(Execution& execution, InodeAddress address, CachedScope& result);
  CachedScope& get_cache_entry(uint64_t inode_number);

  const SharedPolicyScope empty_scope_ = std::make_shared<PolicyScope>();
  std::optional<ReadStamp> root_stamp_;
  uint8_t unused_kinds_ = 0;        // Valid with `root_stamp_`.
  std::vector<CachedScope> cache_;  // Direct-mapped. Empty until the first walk.
};

// A part of each transaction that gives `top` a policy of `kind`. The caller must then write `top`.
Status enable_policy_lookup(Execution& execution, Node& top, PolicyKind kind);

}  // namespace canopy
