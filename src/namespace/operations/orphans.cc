// The orphans are the queue for data deletion. They migrate and fail over like any other inode.
#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxVisitedCount = 1024;  // Keeps one page well below a millisecond.

}  // namespace

Status execute_call(OperationContext& context, const ListOrphans& /*call*/) {
  const std::optional<InodeAddress> cursor = decode_handle(context.request.location.base);
  if (!cursor) return {EBADF};
  OrphanPage page;
  const auto add_orphan = [&](std::string_view key, std::string_view value) {
    Record record = decode_record(value);
    auto* inode = std::get_if<Inode>(&record);
    if (inode == nullptr || !inode->file_state) return;
    InodeAddress address{inode->attributes.inode_number, std::string(key)};
    FileState& state = *inode->file_state;
    if (inode->is_orphan() && !inode->retention) {
      state.registrations.resize(std::min(state.registrations.size(), kMaxListedRegistrationCount));
      page.orphans.push_back({std::move(address), std::move(state.registrations)});
    } else if (!state.writers.empty()) {
      page.written_files.push_back({std::move(address), list_some_writers(state)});
    }
  };
  ASSIGN_OR_RETURN(next_key,
                   context.execution.scan_inode_table(cursor->key, kMaxVisitedCount, add_orphan));
  page.next_cursor = make_orphan_cursor(std::move(next_key));
  context.response.value = encode(page);
  return {};
}

Status execute_call(OperationContext& context, const EraseOrphan& /*call*/) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  if (!node.inode.is_orphan() || node.inode.retention ||
      !node.inode.file_state->registrations.empty())
    return {EBUSY};
  mark_trace_point("session.erased_orphan");
  context.execution.write_record(node.key, {});
  describe_node(node, context.response);
  return {};
}

}  // namespace canopy
