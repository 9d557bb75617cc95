#include "migration/importer.h"

#include "migration/slice.h"
#include "runtime/trace_point.h"
#include "transaction/directory_time.h"

namespace canopy {
namespace {

// The parts of `lists` in the trees of `slots`. Both are ascending.
std::vector<SlotList> select_lists(std::vector<SlotList> lists,
                                   std::span<const std::string> slots) {
  std::vector<SlotList> selected_lists;
  auto list = lists.begin();
  for (auto slot = slots.begin(); slot != slots.end() && list != lists.end(); ++slot) {
    const KeyRange tree = get_slot_tree(*slot);
    for (; list != lists.end(); ++list) {
      list->take_lower_slots(tree.begin);
      if (SlotList part = list->take_lower_slots(tree.end); !part.runs.empty())
        selected_lists.push_back(std::move(part));
      if (!list->runs.empty()) break;
    }
  }
  return selected_lists;
}

// Whether `range` has a name hash of the directory, and not only subtrees between its entries.
bool contains_name_hash(const KeyRange& range, std::string_view placement) {
  uint64_t hash = 0;
  if (range.begin > make_hash_boundary(placement, 0)) {
    hash = find_last_hash_below(placement, range.begin);
    if (hash++ == UINT64_MAX) return false;
  }
  return range.contains_key(make_hash_boundary(placement, hash));
}

bool owns_only_subtrees(const RangeOwnership& ownership, std::string_view placement) {
  const KeyRange tree = get_prefix_range(placement);
  std::optional<RangeRow> part = ownership.find_owned_part(tree.begin, tree.end);
  if (!part) return false;
  for (; part; part = ownership.find_owned_part(part->range.end, tree.end)) {
    if (contains_name_hash(part->range, placement)) return false;
  }
  return true;
}

// No stat reads or corrects the part of a shard that has only subtrees of the directory. A merge
// with it would undo a correction, which a stat can repeat, but not in a snapshot. See
// journal/bug-handoff-changes-snapshot-mtime.md.
void import_directory_times(ShardTransport& transport, const Handoff& handoff) {
  ShardContext& context = transport.context;
  const KeyRange& range = handoff.row.range;
  const bool has_snapshots = !context.snapshots.is_empty();
  if (has_snapshots) {
    for (const std::string* boundary : {&range.begin, &range.end}) {
      for (const std::string_view placement : list_enclosing_placements(*boundary)) {
        if (context.get_state().find_value(Table::kDirectoryTime, placement) &&
            contains_name_hash(range, placement) &&
            owns_only_subtrees(transport.ownership, placement)) {
          context.store.erase_record(Table::kDirectoryTime, placement);
        }
      }
    }
  }
  handoff.visit_directory_times([&](std::string_view placement, const DirectoryTimePart& part) {
    if (!has_snapshots || contains_name_hash(range, placement))
      import_directory_time(context, placement, part);
  });
}

}  // namespace

void import_handoff(ShardTransport& transport, RetryTable& retries, const Handoff& handoff) {
  mark_trace_point("migration.imported");
  ShardContext& context = transport.context;
  const RangeRow& row = handoff.row;
  CHECK_INVARIANT(row.ownership.shard == context.shard, "shard={} got a handoff for shard={}",
                  context.shard, row.ownership.shard);
  if (!transport.ownership.may_import(row)) {
    return context.output.report_conflict(fmt::format(
        "shard={} got a handoff of [{}, {}) under generation={}, but owns a part of it or knows a "
        "later owner",
        context.shard, format_key(row.range.begin), format_key(row.range.end),
        row.ownership.generation));
  }
  context.store.apply_batch(handoff.records, make_erasing_batch(row.range));
  import_directory_times(transport, handoff);
  retries.import_records(handoff.retry_records);
  transport.clocks.raise_retry_watermark(handoff.retry_watermark_ms);
  transport.clocks.raise_allocated_inode_count(handoff.allocated_inode_count);
  transport.ownership.get_missing_slots().replace_slots({}, handoff.deferred_slots);
  transport.ownership.record_import(row);
  context.counters.imported_record_count += handoff.record_count;
}

void import_deferred_entries(ShardTransport& transport, Scheduler& scheduler, ShardId exporter,
                             DeferredEntries entries) {
  mark_trace_point("migration.imported_entries");
  ShardContext& context = transport.context;
  MissingSlots& missing_slots = transport.ownership.get_missing_slots();
  std::vector<std::string> slots;  // That have been missing.
  for (MutationReader reader(entries.records); const auto record = reader.read_mutation();) {
    if (slots.empty() || !is_in_slot_tree(slots.back(), record->key)) {
      const SlotList* list = missing_slots.find_list(record->key);
      if (list == nullptr || list->exporter != exporter || list->generation != entries.generation) {
        mark_trace_point("migration.skipped_outdated_entry");
        continue;
      }
      std::string slot = list->find_slot(record->key);
      if (!record->key.starts_with(slot)) {
        if (entries.is_copy) continue;  // A failover has undone the import of its ancestor.
        return context.output.report_conflict(fmt::format(
            "shard={} got the deferred key={} from shard={} before the entry of slot={}",
            context.shard, format_key(record->key), exporter, format_key(slot)));
      }
      slots.push_back(std::move(slot));
    }
    context.store.put_record(Table::kEntry, record->key, record->operand);
    ++context.counters.imported_record_count;
  }
  for (const auto& [placement, part] : entries.time_records) {
    const auto next_slot = std::ranges::upper_bound(slots, placement);
    if (next_slot != slots.begin() && is_in_slot_tree(next_slot[-1], placement))
      import_directory_time(context, placement, part);
  }
  missing_slots.replace_slots(slots, select_lists(std::move(entries.deferred_slots), slots));
  for (const std::string& slot : slots) {
    const KeyRange tree = get_slot_tree(slot);
    if (!transport.slot_requester.finish_requests(exporter, tree)) continue;
    transport.router.release_held_messages(tree);
    scheduler.release_blocked_queries(slot);
  }
}

}  // namespace canopy
