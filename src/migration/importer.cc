#include "migration/importer.h"

#include "migration/slice.h"
#include "runtime/trace_point.h"
#include "transaction/directory_time.h"

namespace canopy {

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
  handoff.visit_directory_times([&](std::string_view placement, const DirectoryTimePart& part) {
    import_directory_time(context, placement, part);
  });
  retries.import_records(handoff.retry_records);
  transport.clocks.raise_retry_watermark(handoff.retry_watermark_ms);
  transport.clocks.raise_allocated_inode_count(handoff.allocated_inode_count);
  transport.ownership.get_missing_slots().add_lists(row.range, handoff.deferred_slots);
  transport.ownership.record_import(row);
  context.counters.imported_record_count += handoff.record_count;
}

void import_deferred_entries(ShardTransport& transport, Scheduler& scheduler, ShardId exporter,
                             const DeferredEntries& entries) {
  mark_trace_point("migration.imported_entries");
  ShardContext& context = transport.context;
  MissingSlots& missing_slots = transport.ownership.get_missing_slots();
  std::vector<std::string> slots;
  for (MutationReader reader(entries.records); const auto record = reader.read_mutation();) {
    if (missing_slots.find_exporter(record->key) != exporter) {
      return context.output.report_conflict(
          fmt::format("shard={} got the deferred key={} from shard={}, but its slot is not missing",
                      context.shard, format_key(record->key), exporter));
    }
    context.store.put_record(Table::kEntry, record->key, record->operand);
    slots.emplace_back(round_down_to_boundary(record->key));
  }
  missing_slots.remove_slots(slots);
  for (const std::string& slot : slots) {
    if (!transport.slot_requester.finish_request(exporter, slot)) continue;
    transport.router.release_held_messages(get_prefix_range(slot));
    scheduler.release_blocked_queries(slot);
  }
  context.counters.imported_record_count += slots.size();
}

}  // namespace canopy
