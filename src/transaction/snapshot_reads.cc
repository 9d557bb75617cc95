// The reads of an Execution in a snapshot. They lock nothing, and never move the transaction.
#include "transaction/execution.h"
#include "transaction/record_versions.h"

namespace canopy {

void Execution::enter_snapshot(Era number, size_t path_offset) {
  snapshot_ = number;
  path_offset_ = path_offset;
  is_read_only_ = true;
  are_reads_reusable_ = false;
}

Result<std::string_view> Execution::read_snapshot_record(std::string_view key) {
  if (transport_.ownership.owns_key(key) &&
      (holds_lock(key) || !sources_.records.find_lock_holder(key))) {
    return record_read(key, find_snapshot_value(transport_.context.get_state(), key, snapshot_));
  }
  ASSIGN_OR_RETURN(gather, complete_snapshot_gather({QueryKind::kRecord, std::string(key)}));
  return record_read(key, gather->segments.front().entries.front().value);
}

// Nothing changes, so a listing needs no second gather, and each segment can end a page.
Result<DirectoryScan> Execution::scan_snapshot_directory(Query query) {
  query.snapshot = snapshot_;
  if (query.is_page()) query.kind = QueryKind::kPartialPage;
  if (auto scan = scan_locally(query)) return std::move(*scan);
  ASSIGN_OR_RETURN(gather, complete_snapshot_gather(query));
  return merge_segments(query, gather->segments);
}

Result<const Gather*> Execution::complete_snapshot_gather(Query query) {
  query.snapshot = snapshot_;
  auto found = task_.snapshot_gathers.find(query);
  if (found == task_.snapshot_gathers.end()) {
    if (query.is_page() && !transaction_.is_durable()) RETURN_IF_ERROR(admit_page_gather(query));
    found =
        task_.snapshot_gathers.emplace(query, sources_.gatherer.start_gather(query, transaction_))
            .first;
  }
  Gather& gather = *found->second;
  if (!gather.is_complete) return wait_for_reply(gather.wait);
  return &std::as_const(gather);
}

}  // namespace canopy
