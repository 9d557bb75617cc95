#include "namespace/policy_lookup.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint32_t kMaxCachedDepth = 512;  // Bounds the size of a stamp.

Result<Node> read_root(Execution& execution, ReadMode mode) {
  return read_addressed_node(execution, {kRootInodeNumber, get_root_inode_key()}, mode);
}

bool has_policy(const Inode& directory) {
  return directory.is_quota_root() || directory.is_trash_top() ||
         directory.charges.recount.is_pending();
}

// Both functions add to `scope` what lies above the directories that it covers.
void add_outer_directory(PolicyScope& scope, const Node& directory) {
  const Inode& inode = directory.inode;
  if (inode.is_quota_root()) {
    scope.quota_roots.push_back({directory.get_address(), inode.quota});
    scope.quota_ids = unite_ids(scope.quota_ids, {directory.get_inode_number()});
  }
  scope.recount.merge_recount(inode.charges.recount);
  if (inode.is_trash_top() && !scope.trash_policy.is_enabled()) {
    scope.trash_policy = inode.trash_policy;
    scope.trash_top = directory.get_address();
  }
}

void add_outer_scope(PolicyScope& scope, const PolicyScope& outer) {
  scope.quota_roots.insert(scope.quota_roots.end(), outer.quota_roots.begin(),
                           outer.quota_roots.end());
  scope.quota_ids = unite_ids(scope.quota_ids, outer.quota_ids);
  scope.recount.merge_recount(outer.recount);
  scope.is_complete = outer.is_complete;
  if (scope.trash_policy.is_enabled()) return;
  scope.trash_policy = outer.trash_policy;
  scope.trash_top = outer.trash_top;
}

}  // namespace

Result<SharedPolicyScope> PolicyLookup::find_scope(Execution& execution, const Node& directory,
                                                   PolicyKind kind) {
  ASSIGN_OR_RETURN(unused_kinds, read_unused_kinds(execution));
  if ((unused_kinds & kind) != 0) return empty_scope_;
  ASSIGN_OR_RETURN(outer, directory.get_inode_number() == kRootInodeNumber
                              ? empty_scope_
                              : read_scope(execution, directory.inode.parent));
  if (!has_policy(directory.inode)) return std::move(outer);
  auto scope = std::make_shared<PolicyScope>();
  add_outer_directory(*scope, directory);
  add_outer_scope(*scope, *outer);
  return SharedPolicyScope(std::move(scope));
}

Result<bool> PolicyLookup::is_kind_used(Execution& execution, PolicyKind kind) {
  ASSIGN_OR_RETURN(unused_kinds, read_unused_kinds(execution));
  return (unused_kinds & kind) == 0;
}

Result<uint8_t> PolicyLookup::read_unused_kinds(Execution& execution) {
  if (root_stamp_ && execution.reuse_reads(*root_stamp_)) return unused_kinds_;
  ReadStamp stamp;
  execution.begin_stamp(stamp);
  Result<Node> result = read_root(execution, ReadMode::kShared);
  const bool is_reusable = execution.end_stamp();
  ASSIGN_OR_RETURN(root, std::move(result));
  if (is_reusable) {
    root_stamp_ = std::move(stamp);
    unused_kinds_ = root.inode.unused_policy_kinds;
  }
  return root.inode.unused_policy_kinds;
}

Result<SharedPolicyScope> PolicyLookup::read_scope(Execution& execution,
                                                   const InodeAddress& address) {
  CachedScope& cached = get_cache_entry(address.inode_number);
  if (cached.inode_number == address.inode_number && execution.reuse_reads(cached.stamp))
    return cached.scope;
  mark_trace_point("policy.walked_ancestors");
  CachedScope result{address.inode_number};
  execution.begin_stamp(result.stamp);
  const Status walk_status = walk_ancestors(execution, address, result);
  const bool is_reusable = execution.end_stamp();
  RETURN_IF_ERROR(walk_status);
  if (is_reusable && result.depth <= kMaxCachedDepth) cached = result;
  return std::move(result.scope);
}

Status PolicyLookup::walk_ancestors(Execution& execution, InodeAddress address,
                                    CachedScope& result) {
  auto scope = std::make_shared<PolicyScope>();
  result.scope = scope;
  while (result.depth < kMaxPolicyDepth) {
    const CachedScope& cached = get_cache_entry(address.inode_number);
    if (cached.inode_number == address.inode_number &&
        result.depth + cached.depth <= kMaxPolicyDepth && execution.reuse_reads(cached.stamp)) {
      add_outer_scope(*scope, *cached.scope);
      result.depth += cached.depth;
      result.stamp.add_reads(cached.stamp);
      return {};
    }
    ASSIGN_OR_RETURN(directory, read_any_node(execution, address, ReadMode::kShared));
    ++result.depth;
    add_outer_directory(*scope, directory);
    if (directory.get_inode_number() == kRootInodeNumber) return {};
    address = std::move(directory.inode.parent);
    if (result.depth == kMaxPolicyDepth)
      scope->quota_ids = unite_ids(scope->quota_ids, list_linked_quotas(directory.inode.charges));
  }
  scope->is_complete = false;
  return {};
}

PolicyLookup::CachedScope& PolicyLookup::get_cache_entry(uint64_t inode_number) {
  if (cache_.empty()) cache_.resize(kCacheSize);
  return cache_[(inode_number * 0x9e3779b97f4a7c15 >> 32) % kCacheSize];
}

Status enable_policy_lookup(Execution& execution, Node& top, PolicyKind kind) {
  if (top.get_inode_number() == kRootInodeNumber) {
    top.inode.unused_policy_kinds &= ~kind;
    return {};
  }
  // A lock on the root stalls every path, so only the cluster's first policy takes one.
  ASSIGN_OR_RETURN(shared_root, read_root(execution, ReadMode::kShared));
  if ((shared_root.inode.unused_policy_kinds & kind) == 0) return {};
  ASSIGN_OR_RETURN(root, read_root(execution, ReadMode::kExclusive));
  root.inode.unused_policy_kinds &= ~kind;
  execution.write_record(root.key, encode_record(root.inode));
  return {};
}

}  // namespace canopy
