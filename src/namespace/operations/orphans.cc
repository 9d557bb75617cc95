// The orphans are the queue for data deletion. They migrate and fail over like any other inode.
#include <absl/algorithm/container.h>

#include "namespace/frozen_objects.h"
#include "namespace/handle_check.h"
#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxVisitedCount = 1024;  // Keeps one page well below a millisecond.
constexpr size_t kMaxSeparatedCount = 16;
constexpr size_t kMaxShardCursorCount = 16;

// Returns std::nullopt unless `value` is an inode with writers.
std::optional<Inode> decode_written_inode(std::string_view value) {
  if (value.empty()) return std::nullopt;
  Record record = decode_record(value);
  auto* inode = std::get_if<Inode>(&record);
  if (inode == nullptr || inode->attributes.writer_count == 0) return std::nullopt;
  return std::move(*inode);
}

// Omits the name in `next_key`, which the caller may have no right to learn, unless the scan would
// then not advance beyond `previous_key`.
Handle make_entry_cursor(std::string_view previous_key, std::string next_key) {
  if (is_record_key(next_key) && get_record_boundary(next_key) > previous_key)
    next_key.resize(get_record_boundary(next_key).size());
  return make_orphan_cursor(std::move(next_key));
}

// Returns the key at which the next call continues. A transaction that has left for an inode key
// on another shard has locked its entries, and a new scan would send it back without end.
Result<std::string> list_written_entries(Execution& execution, std::string_view first_key,
                                         std::vector<std::string>& keys) {
  for (const HeldLock& lock : execution.get_locks()) {
    if (get_record_table(lock.key) == Table::kEntry) keys.push_back(lock.key);
  }
  if (!keys.empty()) return keys.back();
  const auto add_key = [&](std::string_view key, std::string_view value) {
    if (keys.size() <= kMaxSeparatedCount && decode_written_inode(value)) keys.emplace_back(key);
  };
  ASSIGN_OR_RETURN(next_key, execution.scan_entry_table(first_key, kMaxVisitedCount, add_key));
  if (keys.size() > kMaxSeparatedCount) {
    next_key = std::move(keys.back());
    keys.pop_back();
  }
  return std::move(next_key);
}

std::vector<ShardCursor> list_shard_cursors(const RangeMap& map, std::string_view first_key) {
  std::vector<ShardCursor> cursors;
  size_t row_count = 0;
  bool is_complete = true;
  map.visit_rows(first_key, kKeySpaceEnd, [&](const RangeRowView& row) {
    const ShardId shard = row.ownership.shard;
    if (absl::c_none_of(cursors, [&](const ShardCursor& other) { return other.shard == shard; }))
      cursors.push_back({shard, make_orphan_cursor(std::string(std::max(first_key, row.begin)))});
    return is_complete = ++row_count < kMaxVisitedCount && cursors.size() < kMaxShardCursorCount;
  });
  if (is_complete) cursors.emplace_back();
  return cursors;
}

// Whether neither a trash nor a snapshot keeps `inode` from being reclaimed.
bool is_released_orphan(const Execution& execution, const Inode& inode) {
  return inode.is_orphan() && !inode.is_retained() &&
         absl::c_none_of(inode.file_state->frozen_objects, [&](const FrozenObject& frozen) {
           return is_needed(execution.get_snapshots(), frozen);
         });
}

bool is_unused_orphan(const Execution& execution, const Inode& inode) {
  return is_released_orphan(execution, inode) && inode.file_state->registrations.empty();
}

// Sets `frozen_generations`, and `issued_generation` once a snapshot has released another one.
void describe_frozen_objects(const Execution& execution, const FileState& state,
                             WrittenFile& file) {
  for (const FrozenObject& frozen : state.frozen_objects) {
    if (frozen.generation >= state.object.generation) continue;
    if (is_needed(execution.get_snapshots(), frozen)) {
      file.frozen_generations.push_back(frozen.generation);
    } else {
      file.issued_generation = std::max(file.issued_generation, state.object.generation);
    }
  }
}

void erase_orphan(Execution& execution, std::string_view key) {
  mark_trace_point("session.erased_orphan");
  execution.write_record(key, {});
}

}  // namespace

Status execute_call(OperationContext& context, const ListOrphans& /*call*/) {
  const std::optional<InodeAddress> cursor = decode_handle(context.request.location.base);
  if (!cursor) return {EBADF};
  OrphanPage page;
  const auto add_orphan = [&](std::string_view key, std::string_view value) {
    Record record = decode_record(value);
    auto* inode = std::get_if<Inode>(&record);
    if (inode == nullptr || !inode->file_state) return;
    const InodeAddress address{inode->attributes.inode_number, std::string(key)};
    const auto make_handle = [&] {
      return issue_handle(context.execution, encode_handle(address), HandleRights::kMaintenance);
    };
    FileState& state = *inode->file_state;
    if (is_released_orphan(context.execution, *inode)) {
      state.registrations.resize(std::min(state.registrations.size(), kMaxListedRegistrationCount));
      page.orphans.push_back({address, std::move(state.registrations), state.object,
                              state.has_object || !state.writers.empty(), make_handle()});
      return;
    }
    WrittenFile file{address, list_some_writers(state), state.object, state.issued_generation};
    describe_frozen_objects(context.execution, state, file);
    if (file.writers.empty() && file.issued_generation == 0) return;
    file.handle = make_handle();
    page.written_files.push_back(std::move(file));
  };
  ASSIGN_OR_RETURN(next_key,
                   context.execution.scan_inode_table(cursor->key, kMaxVisitedCount, add_orphan));
  page.next_cursor = make_orphan_cursor(next_key);
  if (!page.next_cursor.empty())
    page.shard_cursors = list_shard_cursors(context.execution.get_range_map(), next_key);
  context.response.value = encode(page);
  return {};
}

Status execute_call(OperationContext& context, const SeparateWrittenFiles& /*call*/) {
  const std::optional<InodeAddress> cursor = decode_handle(context.request.location.base);
  if (!cursor) return {EBADF};
  Execution& execution = context.execution;
  std::vector<std::string> keys;
  ASSIGN_OR_RETURN(next_key, list_written_entries(execution, cursor->key, keys));
  for (std::string& key : keys) {
    ASSIGN_OR_RETURN(value, execution.read_record(key));
    std::optional<Inode> inode = decode_written_inode(value);
    if (!inode) continue;
    Node node{std::move(*inode), std::move(key)};
    RETURN_IF_ERROR(separate_node(execution, node));
    execution.write_record(node.key, encode_record(node.inode));
  }
  context.response.value = encode(make_entry_cursor(cursor->key, std::move(next_key)));
  return {};
}

Status execute_call(OperationContext& context, const ReclaimOrphans& call) {
  if (call.orphans.size() > kMaxReclaimedOrphanCount) return {EINVAL};
  Execution& execution = context.execution;
  std::vector<Node> nodes;
  std::vector<uint32_t> indexes;
  for (size_t index = 0; index < call.orphans.size(); ++index) {
    const uint64_t inode_number = call.orphans[index].inode_number;
    const std::string& key = call.orphans[index].key;
    if (!is_record_key(key) || make_inode_key(key, inode_number) != key) return {EINVAL};
    ASSIGN_OR_RETURN(value, execution.read_record(key));
    if (value.empty()) continue;
    Record record = decode_record(value);
    auto* inode = std::get_if<Inode>(&record);
    if (inode == nullptr || !is_unused_orphan(execution, *inode)) continue;
    nodes.push_back({std::move(*inode), key});
    indexes.push_back(index);
  }
  for (Node& node : nodes) {
    if (call.erases) {
      erase_orphan(execution, node.key);
    } else if (!std::exchange(node.inode.file_state->is_claimed, true)) {
      execution.write_record(node.key, encode_record(node.inode));
    }
  }
  context.response.value = encode(indexes);
  return {};
}

Status execute_call(OperationContext& context, const EraseOrphan& /*call*/) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  if (!is_unused_orphan(context.execution, node.inode)) return {EBUSY};
  erase_orphan(context.execution, node.key);
  describe_node(node, context.response);
  return {};
}

}  // namespace canopy
