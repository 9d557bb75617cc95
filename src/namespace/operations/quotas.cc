#include "namespace/operations/quotas.h"

#include "namespace/link_reader.h"
#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Also ends the walk of a deposed primary, whose outdated records can form a cycle.
constexpr size_t kMaxAncestorCount = kMaxPathSize / 2;

// The nearest quota root at or above `directory` that `is_selected`. The walk ends at a directory
// without kIsBelowQuotaRoot, which a sealed or just renamed one can lack.
Result<std::optional<Node>> find_quota_root(Execution& execution, const Node& directory,
                                            absl::FunctionRef<bool(const Quota&)> is_selected) {
  std::optional<Node> ancestor;
  for (size_t depth = 0; depth < kMaxAncestorCount; ++depth) {
    const Node& node = ancestor ? *ancestor : directory;
    if (node.inode.is_quota_root() && is_selected(node.inode.quota)) return std::optional(node);
    if ((node.inode.attributes.quota_flags & kIsBelowQuotaRoot) == 0) return std::optional<Node>();
    ASSIGN_OR_RETURN(parent, read_addressed_node(execution, node.inode.parent, ReadMode::kShared));
    ancestor = std::move(parent);
  }
  return Status{ENAMETOOLONG};
}

// Omits the leading names beyond kMaxPathSize.
Result<std::string> read_directory_path(Execution& execution, Node directory) {
  std::string path;
  while (directory.get_inode_number() != kRootInodeNumber) {
    if (path.size() >= kMaxPathSize) return "..." + path;
    const Link link = get_first_link(directory);
    path.insert(0, link.exists() ? link.get_name() : "?");
    path.insert(0, 1, '/');
    ASSIGN_OR_RETURN(parent,
                     read_addressed_node(execution, directory.inode.parent, ReadMode::kShared));
    directory = std::move(parent);
  }
  return path.empty() ? "/" : path;
}

Result<Node> resolve_directory(OperationContext& context) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_node(context.request.location, true));
  if (!node.inode.is_directory()) return Status{ENOTDIR};
  return std::move(node);
}

// See CheckByteQuota.
Result<Node> find_quota_directory(OperationContext& context, Node node) {
  if (node.inode.is_directory()) return node;
  if (node.inode.attributes.link_count != 1 || context.resolver.is_confined())
    return Status{ENOTDIR};
  ASSIGN_OR_RETURN(link, find_link(context.execution, node, [](const Link& candidate) {
                     return Result<bool>(!candidate.is_in_trash());
                   }));
  if (!link) return Status{ENOTDIR};
  return read_link_directory(context.execution, *link);
}

Status require_root(const OperationContext& context) {
  return {is_root(context.user) && !context.resolver.is_confined() ? 0 : EPERM};
}

Status execute_query(OperationContext& context, const Node& directory, const GetQuota& /*query*/) {
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(scope, context.find_scope(directory, kQuotaPolicy));
  if (scope->quota_roots.empty()) return {ENODATA};
  ASSIGN_OR_RETURN(
      root, read_addressed_node(execution, scope->quota_roots.front().address, ReadMode::kShared));
  if (context.resolver.is_confined()) {
    // The usage of an enclosing quota includes files outside the subtree.
    ASSIGN_OR_RETURN(is_inside,
                     is_within(execution, root, context.resolver.get_root_inode_number()));
    if (!is_inside) return {ENODATA};
  }
  ASSIGN_OR_RETURN(
      path, context.resolver.is_confined() ? std::string() : read_directory_path(execution, root));
  ASSIGN_OR_RETURN(measurement, read_mount_record<UsageMeasurement>(
                                    execution, make_measurement_key(root.get_inode_number())));
  context.response.value = encode(QuotaStatus{std::move(path), root.inode.quota, measurement});
  return {};
}

Status execute_query(OperationContext& context, const Node& directory,
                     const CheckByteQuota& /*query*/) {
  ASSIGN_OR_RETURN(root, find_quota_root(context.execution, directory, [](const Quota& quota) {
                     return quota.is_at_byte_limit;
                   }));
  return {root ? EDQUOT : 0};
}

Status execute_query(OperationContext& context, const Node& /*directory*/,
                     const ListQuotas& /*query*/) {
  RETURN_IF_ERROR(require_root(context));
  ASSIGN_OR_RETURN(registry,
                   read_mount_record<QuotaRegistry>(context.execution, make_quota_registry_key()));
  context.response.value = encode(registry);
  return {};
}

// Returns whether `registry` had that root.
bool erase_root(QuotaRegistry& registry, uint64_t inode_number) {
  return std::erase_if(registry, [&](const InodeAddress& address) {
           return address.inode_number == inode_number;
         }) > 0;
}

}  // namespace

Status check_enclosing_quotas(Execution& execution, const Node& directory, const Node* source) {
  if (source != nullptr && source->get_inode_number() == directory.get_inode_number()) return {};
  ASSIGN_OR_RETURN(root, find_quota_root(execution, directory,
                                         [](const Quota& quota) { return quota.is_at_limit(); }));
  if (!root) return {};
  if (source != nullptr) {
    // If the nearest such root encloses `source`, all others do.
    ASSIGN_OR_RETURN(is_inside, is_within(execution, *source, root->get_inode_number()));
    if (is_inside) return {};
  }
  mark_trace_point("quota.refused");
  return {EDQUOT};
}

Status register_quota_root(Execution& execution, Node& root) {
  RETURN_IF_ERROR(enable_policy_lookup(execution, root, kQuotaPolicy));
  const std::string measurement_key = make_measurement_key(root.get_inode_number());
  ASSIGN_OR_RETURN(registry,
                   read_mount_record<QuotaRegistry>(execution, make_quota_registry_key()));
  ASSIGN_OR_RETURN(measurement, read_mount_record<UsageMeasurement>(execution, measurement_key));
  const bool is_registered = erase_root(registry, root.get_inode_number());
  registry.push_back(root.get_address());
  std::string registry_value = encode_payload_record(registry);
  if (!is_registered && registry_value.size() > kMaxQuotaRegistryBytes) return {ENOSPC};

  root.inode.quota.apply_usage(measurement.usage);
  root.inode.attributes.quota_flags |= kIsQuotaRoot;
  measurement.version = execution.allocate_inode_number();
  execution.write_record(make_quota_registry_key(), std::move(registry_value));
  write_mount_record(execution, measurement_key, measurement);
  return {};
}

Status execute_quota_query(OperationContext& context) {
  ASSIGN_OR_RETURN(query, decode_argument<QuotaQuery>(context));
  if (std::holds_alternative<CheckByteQuota>(query)) {
    ASSIGN_OR_RETURN(node, context.resolver.resolve_node(context.request.location, true));
    describe_node(node, context.response);
    ASSIGN_OR_RETURN(directory, find_quota_directory(context, std::move(node)));
    return execute_query(context, directory, CheckByteQuota{});
  }
  ASSIGN_OR_RETURN(directory, resolve_directory(context));
  describe_node(directory, context.response);
  return std::visit(
      [&](const auto& arguments) { return execute_query(context, directory, arguments); }, query);
}

Status execute_call(OperationContext& context, const SetQuota& call) {
  Execution& execution = context.execution;
  RETURN_IF_ERROR(require_root(context));
  ASSIGN_OR_RETURN(root, resolve_directory(context));
  RETURN_IF_ERROR(check_unsealed(root.inode));
  Quota& quota = root.inode.quota;
  quota.inode_limit = call.inode_limit.value_or(quota.inode_limit);
  quota.byte_limit = call.byte_limit.value_or(quota.byte_limit);
  RETURN_IF_ERROR(register_quota_root(execution, root));
  update_node(execution, root);
  describe_node(root, context.response);
  return {};
}

Status execute_call(OperationContext& context, const RemoveQuota& call) {
  Execution& execution = context.execution;
  RETURN_IF_ERROR(require_root(context));
  const std::optional<InodeAddress> address = decode_handle(context.request.location.base);
  if (!address || address->inode_number == 0) return {EBADF};
  Result<Node> root = read_addressed_node(execution, *address, ReadMode::kExclusive);
  const bool is_stale = root.get_status().error == ESTALE;
  if (!is_stale) {
    RETURN_IF_ERROR(root.get_status());
    if (call.requires_stale_handle) return {ECANCELED};
    if (!root.get_value().inode.is_quota_root()) return {ENODATA};
    RETURN_IF_ERROR(check_unsealed(root.get_value().inode));
  }
  const std::string measurement_key = make_measurement_key(address->inode_number);
  ASSIGN_OR_RETURN(registry,
                   read_mount_record<QuotaRegistry>(execution, make_quota_registry_key()));
  RETURN_IF_ERROR(execution.read_record(measurement_key).get_status());
  // A repair has corrected the address since the caller read the registry.
  const bool has_other_key = std::ranges::any_of(registry, [&](const InodeAddress& registered) {
    return registered.inode_number == address->inode_number && registered.key != address->key;
  });
  if (call.requires_stale_handle && has_other_key) return {ECANCELED};

  erase_root(registry, address->inode_number);
  execution.write_record(make_quota_registry_key(),
                         registry.empty() ? "" : encode_payload_record(registry));
  execution.write_record(measurement_key, {});
  if (is_stale) return {};
  Node& node = root.get_value();
  node.inode.quota = {};
  node.inode.attributes.quota_flags &= ~kIsQuotaRoot;
  update_node(execution, node);
  describe_node(node, context.response);
  return {};
}

Status execute_call(OperationContext& context, const ReportUsage& call) {
  Execution& execution = context.execution;
  RETURN_IF_ERROR(require_root(context));
  const std::optional<InodeAddress> address = decode_handle(context.request.location.base);
  if (!address) return {EBADF};
  // A lock on the root would stall its tree, so only a change of its Quota takes one.
  ASSIGN_OR_RETURN(root, read_addressed_node(execution, *address, ReadMode::kShared));
  if (!root.inode.is_quota_root()) return {ECANCELED};
  Quota quota = root.inode.quota;
  quota.apply_usage(call.usage);
  const bool has_changed = quota != std::exchange(root.inode.quota, quota);
  if (has_changed) RETURN_IF_ERROR(execution.read_record(root.key).get_status());
  const std::string measurement_key = make_measurement_key(root.get_inode_number());
  ASSIGN_OR_RETURN(measurement, read_mount_record<UsageMeasurement>(execution, measurement_key));
  if (measurement.version != call.expected_version) return {ECANCELED};

  measurement = {call.usage, execution.get_time_ns(), execution.allocate_inode_number()};
  write_mount_record(execution, measurement_key, measurement);
  if (has_changed) execution.write_record(root.key, encode_record(root.inode));
  return {};
}

Status execute_call(OperationContext& context, const InheritQuotaFlag& /*call*/) {
  Execution& execution = context.execution;
  RETURN_IF_ERROR(require_root(context));
  ASSIGN_OR_RETURN(directory, resolve_directory(context));
  ASSIGN_OR_RETURN(parent,
                   read_addressed_node(execution, directory.inode.parent, ReadMode::kShared));
  if (directory.get_inode_number() != kRootInodeNumber &&
      is_quota_flag_outdated(directory.inode.attributes, parent.inode.attributes.quota_flags)) {
    mark_trace_point("quota.inherited_flag");
    inherit_quota_flag(directory.inode, parent.inode);
    update_node(execution, directory);
  }
  describe_node(directory, context.response);
  return {};
}

}  // namespace canopy
