#include "namespace/operations/quotas.h"

#include "namespace/link_reader.h"
#include "namespace/operations/mount_calls.h"

namespace canopy {
namespace {

constexpr size_t kMaxListedRootCount = 512;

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

Status require_root(const OperationContext& context) {
  return {is_root(context.user) && !context.resolver.is_confined() ? 0 : EPERM};
}

Status execute_query(OperationContext& context, const Node& directory, const GetQuota& query) {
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
  ASSIGN_OR_RETURN(ledger, context.charges.get_accounts().fetch_ledger(
                               execution, scope->quota_roots.front(), query.polls_shards));
  const Quota& quota = root.inode.quota;
  const bool is_recounting = ledger.counters.has_recounts() || quota.version == 0;
  context.response.value = encode(QuotaStatus{
      std::move(path), quota, ledger.counters.get_usage(), execution.get_time_ns(), is_recounting,
      static_cast<uint64_t>(std::max<int64_t>(ledger.counters.trash_inode_count, 0)),
      ledger.counters.trash_byte_count.clamp_to_uint64()});
  return {};
}

// The first page of a listing: the quotas of releases 0.2 and 0.3. Their registry is erased only
// after the ledgers, which the later pages read, have all of its roots.
Status list_old_quota_roots(OperationContext& context) {
  QuotaRootPage page{.next_id = kRootInodeNumber};
  const auto add_roots = [&](std::string_view key, std::string_view value) {
    if (key != get_old_quota_registry_key()) return;
    for (const InodeAddress& root : decode_payload_record<OldQuotaRegistry>(value))
      page.roots.push_back(encode_handle(root));
  };
  RETURN_IF_ERROR(
      context.execution.scan_inode_table(get_old_quota_registry_key(), 1, add_roots).get_status());
  context.response.value = encode(page);
  return {};
}

Status execute_query(OperationContext& context, const Node& /*directory*/,
                     const ListQuotas& query) {
  RETURN_IF_ERROR(require_root(context));
  if (query.first_id == 0) return list_old_quota_roots(context);
  QuotaRootPage page;
  const auto add_root = [&](std::string_view key, std::string_view value) {
    if (!parse_ledger_key(key)) return;
    const auto ledger = decode_payload_record<QuotaLedger>(value);
    if (ledger.has_root()) page.roots.push_back(encode_handle(ledger.root));
  };
  ASSIGN_OR_RETURN(end, context.execution.scan_inode_table(make_ledger_key(query.first_id),
                                                           kMaxListedRootCount, add_root));
  page.next_id = parse_ledger_key(end).value_or(0);
  context.response.value = encode(page);
  return {};
}

Result<Node> resolve_changed_root(OperationContext& context) {
  RETURN_IF_ERROR(require_root(context));
  ASSIGN_OR_RETURN(root, resolve_directory(context));
  RETURN_IF_ERROR(check_unsealed(root.inode));
  return std::move(root);
}

Status write_root(OperationContext& context, Node& root, const Recount& recount) {
  RETURN_IF_ERROR(separate_node(context.execution, root));
  raise_ctime(context.execution, root.inode);
  if (recount != Recount{}) request_recount(root.inode, recount);
  context.execution.write_record(root.key, encode_record(root.inode));
  describe_node(root, context.response);
  return {};
}

}  // namespace

Status execute_quota_query(OperationContext& context) {
  ASSIGN_OR_RETURN(query, decode_argument<QuotaQuery>(context));
  ASSIGN_OR_RETURN(directory, resolve_directory(context));
  describe_node(directory, context.response);
  return std::visit(
      [&](const auto& arguments) { return execute_query(context, directory, arguments); }, query);
}

Status execute_call(OperationContext& context, const SetQuota& call) {
  ASSIGN_OR_RETURN(root, resolve_changed_root(context));
  RETURN_IF_ERROR(enable_policy_lookup(context.execution, root, kQuotaPolicy));
  Quota& quota = root.inode.quota;
  Recount recount;
  if (quota.version == 0) recount.added_ids = {root.get_inode_number()};
  quota = {.inode_limit = call.inode_limit.value_or(quota.inode_limit),
           .byte_limit = call.byte_limit.value_or(quota.byte_limit),
           .trash_byte_limit = call.trash_byte_limit.value_or(quota.trash_byte_limit)};
  root.inode.attributes.quota_flags |= kIsQuotaRoot;
  quota.version = context.execution.get_time_after(root.inode.attributes.ctime_ns);
  return write_root(context, root, recount);
}

Status execute_call(OperationContext& context, const RemoveQuota& call) {
  if (call.requires_stale_handle) return {ECANCELED};
  ASSIGN_OR_RETURN(root, resolve_changed_root(context));
  if (!root.inode.is_quota_root()) return {ENODATA};
  root.inode.quota = {};
  root.inode.attributes.quota_flags &= ~kIsQuotaRoot;
  return write_root(context, root, {.removed_ids = {root.get_inode_number()}});
}

Status execute_call(OperationContext& /*context*/, const ReportUsage& /*call*/) {
  return {ECANCELED};
}

Status execute_call(OperationContext& /*context*/, const InheritQuotaFlag& /*call*/) {
  return {ECANCELED};
}

Status execute_call(OperationContext& context, const ReserveBytes& call) {
  if (std::max(call.size, call.requested_size) > INT64_MAX) return {EINVAL};
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  Inode& inode = node.inode;
  const uint64_t charged_size = compute_charged_bytes(inode);
  uint64_t size = call.is_truncated ? call.size : std::max(call.size, charged_size);
  bool may_grow = true;
  if (call.requested_size != 0) {
    const uint64_t growth = subtract_saturating(std::max(size, call.requested_size), charged_size);
    const Status verdict = context.charges.check_growth(inode, std::max<uint64_t>(growth, 1));
    may_grow = verdict.is_ok();
    if (!may_grow && verdict.error != EDQUOT) return verdict;
    if (may_grow) size = std::max(size, call.requested_size);
  }
  context.response.value = encode(may_grow);
  describe_node(node, context.response);
  if (size == charged_size || inode.charges.quotas.empty() || inode.attributes.writer_count == 0 ||
      !may_change_contents(context, inode)) {
    return {};
  }
  inode.charges.reserved_size = size;
  context.execution.write_record(node.key, encode_record(inode));
  return {};
}

}  // namespace canopy
