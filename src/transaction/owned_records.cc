#include "transaction/owned_records.h"

#include "base/check.h"
#include "model/record.h"
#include "runtime/trace_point.h"
#include "transaction/directory_time.h"
#include "transaction/record_versions.h"

namespace canopy {
namespace {

// A slot can hold any number of renamed directories, and the grants for them only save time.
constexpr size_t kMaxVisitedRecordCount = 4;

}  // namespace

std::vector<KeyValue> OwnedRecords::list_directory_records(std::string_view placement) const {
  if (placement.empty()) return {};
  std::string slot(placement);
  convert_to_entry_slot(slot);
  if (!is_slot(slot)) return {};
  std::vector<KeyValue> records;
  size_t visited_count = 0;
  for (const Table table : {Table::kEntry, Table::kInode}) {
    context_.get_state().scan_range(table, slot, get_prefix_range(slot).end,
                                    [&](std::string_view key, std::string_view value) {
                                      if (++visited_count > kMaxVisitedRecordCount) return false;
                                      // The end of a file's slot has the form of a placement too.
                                      if (is_traversable(value) && ownership_.owns_key(key))
                                        records.push_back({std::string(key), std::string(value)});
                                      return true;
                                    });
  }
  return records;
}

void OwnedRecords::write_record(std::string_view key, const RecordWrite& write, Era era) {
  CHECK_INVARIANT(ownership_.owns_key(key), "shard={} writes key={}, which it does not own",
                  context_.shard, format_key(key));
  if (write.directory_time_ns != 0) {
    advance_directory_time(context_, get_placement(key), write.directory_time_ns, era);
  }
  write_versioned_record(context_, key, write.value, era);
}

void OwnedRecords::lock_record(std::string_view key, const TransactionId& holder) {
  mark_trace_point("transaction.locked");
  CHECK_INVARIANT(ownership_.owns_key(key) && !find_lock_holder(key),
                  "shard={} locks key={}, which is already locked or not owned", context_.shard,
                  format_key(key));
  context_.store.put_record(Table::kLock, key, encode(holder));
  scheduler_.notify_lock(key);
}

void OwnedRecords::handle_unlock(std::string_view key, const Unlock& unlock) {
  if (find_lock_holder(key) != unlock.holder) {  // Each lock gets exactly one Unlock.
    return context_.output.report_conflict(
        fmt::format("shard={} got an unlock of key={} from a transaction that does not hold it",
                    context_.shard, format_key(key)));
  }
  mark_trace_point(unlock.write ? "transaction.applied_redo" : "transaction.released_lock");
  if (unlock.write) {
    if (unlock.era < context_.snapshots.era) mark_trace_point("snapshots.applied_earlier_redo");
    write_record(key, *unlock.write, unlock.era);
  }
  context_.store.erase_record(Table::kLock, key);
  scheduler_.notify_event(KeyEvent::kUnlocked, key);
}

}  // namespace canopy
