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
  transport.ownership.record_import(row);
  context.counters.imported_record_count += handoff.record_count;
}

}  // namespace canopy
