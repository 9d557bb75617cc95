#include "migration/slice.h"

#include <algorithm>
#include <array>

#include "model/mount_messages.h"
#include "model/record.h"
#include "runtime/trace_point.h"
#include "transaction/directory_time.h"

namespace canopy {
namespace {

constexpr std::array kMigratingTables = {Table::kEntry, Table::kInode, Table::kLock,
                                         Table::kSharers, Table::kVersion};
// The tables after the first one may exceed the limit by this factor before they shorten a slice.
constexpr uint64_t kLaterTableFactor = 3;

// Copies records of `table` in `range`, and lowers `range.end` if it stops early. Past
// `limits.record_count` it continues, up to twice that, to the shallowest directory that it has
// seen, so that the cursor rarely divides a small directory or a slot. Returns the number of
// records copied.
uint64_t copy_records(const StateStore& state, Table table, const SliceLimits& limits,
                      KeyRange& range, MutationBatch& batch) {
  const size_t byte_limit = batch.get_size() + limits.table_bytes;
  uint64_t record_count = 0;
  size_t min_slot_size = SIZE_MAX;
  std::string last_key;  // Empty while below the limits.
  std::string end = range.end;
  state.scan_range(
      table, range.begin, range.end, [&](std::string_view key, std::string_view value) {
        const std::string_view slot = round_down_to_boundary(key);
        if (!last_key.empty()) {
          // A renewal reads its whole partition, and would be a transaction between two shards.
          const std::string_view cut =
              slot > last_key || is_session_table_key(key) ? slot : get_record_boundary(key);
          const bool is_full =
              record_count >= 2 * limits.record_count || batch.get_size() >= byte_limit;
          if (cut > last_key && (is_full || cut.size() <= min_slot_size)) {
            end = cut;
            return false;
          }
        }
        batch.add_put(table, key, value);
        min_slot_size = std::min(min_slot_size, slot.size());
        if (++record_count >= limits.record_count || batch.get_size() >= byte_limit) last_key = key;
        return true;
      });
  if (end != range.end && round_down_to_boundary(end) != end) {
    mark_trace_point("migration.divided_slot");
  }
  range.end = std::move(end);
  return record_count;
}

// Returns false if it has shortened the range. A directory has a time without having a record in
// the range once it is renamed and emptied.
bool copy_directory_times(const StateStore& state, uint64_t max_count, Slice& slice) {
  const std::string previous_end = slice.range.end;
  slice.time_records = list_directory_times(state, slice.deferred_slots, max_count, slice.range);
  return slice.range.end == previous_end;
}

// Returns false if a later table shortened the range, so that earlier ones must be copied again.
bool copy_tables(const StateStore& state, const SliceLimits& limits, SharerUpdate add_sharers,
                 Slice& slice) {
  const SliceLimits later_limits{kLaterTableFactor * limits.record_count, limits.table_bytes};
  MutationBatch batch;
  slice.record_count = 0;
  for (const Table table : kMigratingTables) {
    if (table == Table::kSharers) add_sharers(slice.range);
    const std::string previous_end = slice.range.end;
    const bool is_first = batch.get_size() == 0;
    const uint64_t record_count =
        copy_records(state, table, is_first ? limits : later_limits, slice.range, batch);
    if (!is_first && slice.range.end != previous_end) return false;
    if (table == Table::kEntry || table == Table::kInode) slice.record_count += record_count;
  }
  slice.records = batch.take_bytes();
  return copy_directory_times(state, later_limits.record_count, slice);
}

// Erases the copied times, and adds those of the directories that begin before the slice.
void extract_directory_times(LoggedStore& store, Slice& slice) {
  const StateStore& state = store.get_state();
  const KeyRange& range = slice.range;
  for (const DirectoryTimeRecord& time : slice.time_records) {
    if (!range.end.starts_with(time.placement))
      store.erase_record(Table::kDirectoryTime, time.placement);
  }
  for (const std::string_view placement : list_enclosing_placements(range.begin)) {
    const DirectoryTimePart part = get_directory_time(state, placement);
    if (!part.is_empty()) slice.time_records.push_back({std::string(placement), part});
  }
}

// The sorted slots in `range` that have a record outside Table::kEntry.
// Lowers `range.end` to a slot if they exceed `limits`.
std::vector<std::string> list_undeferrable_slots(const StateStore& state, const SliceLimits& limits,
                                                 KeyRange& range) {
  std::vector<std::string> slots;
  for (const Table table : std::span(kMigratingTables).subspan(1)) {
    uint64_t record_count = 0;
    uint64_t byte_count = 0;
    state.scan_range(
        table, range.begin, std::string(range.end),
        [&](std::string_view key, std::string_view value) {
          slots.emplace_back(round_down_to_boundary(key));
          if (record_count++ < limits.record_count && byte_count < limits.table_bytes) {
            byte_count += value.size();
            return true;
          }
          range.end = std::max(range.begin, slots.back());
          return false;
        });
  }
  std::ranges::sort(slots);
  return slots;
}

}  // namespace

std::string make_erasing_batch(const KeyRange& range) {
  MutationBatch batch;
  for (const Table table : kMigratingTables) batch.add_erase_range(table, range.begin, range.end);
  return batch.take_bytes();
}

Slice extract_slice(LoggedStore& store, const KeyRange& range, const SliceLimits& limits,
                    SharerUpdate add_sharers) {
  Slice slice{range};
  while (!copy_tables(store.get_state(), limits, add_sharers, slice)) {
  }
  extract_directory_times(store, slice);
  store.apply_batch(make_erasing_batch(slice.range), slice.records);
  return slice;
}

std::optional<Slice> extract_deferring_slice(ShardContext& context, const KeyRange& range,
                                             uint64_t generation, const SliceLimits& limits,
                                             SharerUpdate add_sharers) {
  const StateStore& state = context.get_state();
  const SliceLimits later_limits{kLaterTableFactor * limits.record_count, limits.table_bytes};
  Slice slice{range};
  const std::vector<std::string> undeferrable_slots =
      list_undeferrable_slots(state, later_limits, slice.range);
  ClassifiedEntries entries;
  do {
    entries = classify_range(state, SlotListBuilder(context.shard, generation), limits,
                             undeferrable_slots, slice.range);
    if (entries.deferred_count == 0) return std::nullopt;
    slice.deferred_slots = std::move(entries.deferred_slots);
  } while (!copy_directory_times(state, later_limits.record_count, slice));
  slice.deferred_count = entries.deferred_count;
  slice.record_count = entries.copied_entries.size();

  add_sharers(slice.range);  // Only of directories that extend beyond the slice, and so are copied.
  MutationBatch records;
  MutationBatch erasures;
  for (const auto& [key, value] : entries.copied_entries) {
    records.add_put(Table::kEntry, key, value);
    erasures.add_erase(Table::kEntry, key);
  }
  for (const Table table : std::span(kMigratingTables).subspan(1)) {
    state.scan_range(table, slice.range.begin, slice.range.end,
                     [&](std::string_view key, std::string_view value) {
                       records.add_put(table, key, value);
                       if (table == Table::kInode) ++slice.record_count;
                       return true;
                     });
    erasures.add_erase_range(table, slice.range.begin, slice.range.end);
  }
  slice.records = records.take_bytes();
  extract_directory_times(context.store, slice);
  context.store.apply_batch(erasures.take_bytes(), slice.records);
  return slice;
}

}  // namespace canopy
