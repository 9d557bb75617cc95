#include "channel/range_ownership.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr Ownership kInitialOwnership{0, 1};

uint64_t find_highest_generation(const StateStore& state) {
  uint64_t generation = kInitialOwnership.generation;
  state.scan_table(Table::kRange, {}, [&](std::string_view, std::string_view value) {
    generation = std::max(generation, decode<Ownership>(value).generation);
    return true;
  });
  return generation;
}

}  // namespace

RangeOwnership::RangeOwnership(ShardContext& context)
    : context_(context), map_(kInitialOwnership, context.shard) {
  const uint64_t generation = find_highest_generation(context.get_state()) + 2;
  const auto load_row = [&](std::string_view begin, Ownership ownership) {
    if (ownership.shard == context.shard) ownership.generation = generation;
    map_.append_row(begin, ownership);
  };
  load_row("", kInitialOwnership);
  context.get_state().scan_table(Table::kRange, {},
                                 [&](std::string_view begin, std::string_view value) {
                                   load_row(begin, decode<Ownership>(value));
                                   return true;
                                 });
  if (const std::optional<RangeRow> row = find_owned_part("", kKeySpaceEnd)) {
    context.output.record_acquisition();
    assign_row(*row);
  }
}

bool RangeOwnership::owns_key(std::string_view key) const {
  if (key < last_owned_row_.begin || last_owned_row_.end <= key) {
    const RangeRowView row = map_.find_row(key);
    if (row.ownership.shard != context_.shard) return false;
    last_owned_row_ = row;
  }
  return missing_slots_.is_empty() || !missing_slots_.find_exporter(key);
}

bool RangeOwnership::owns_part_of(const KeyRange& range) const {
  return find_owned_part(range.begin, range.end).has_value();
}

std::optional<RangeRow> RangeOwnership::find_owned_part(std::string_view begin,
                                                        std::string_view end) const {
  std::optional<RangeRow> part;
  if (begin >= end) return part;
  map_.visit_shard_rows(context_.shard, begin, end, [&](const RangeRowView& row) {
    part =
        RangeRowView{std::max(row.begin, begin), std::min(row.end, end), row.ownership}.copy_row();
    return false;
  });
  return part;
}

uint64_t RangeOwnership::find_segment_last_hash(std::string_view placement, uint64_t first_hash,
                                                uint64_t last_hash) const {
  RangeRowView row = map_.find_row(make_hash_boundary(placement, first_hash));
  const ShardId owner = row.ownership.shard;
  while (true) {
    const uint64_t hash = find_last_hash_below(placement, row.end);
    if (hash >= last_hash) return last_hash;
    row = map_.find_row(make_hash_boundary(placement, hash + 1));
    if (row.ownership.shard != owner) return hash;
  }
}

bool RangeOwnership::may_import(const RangeRow& row) const {
  bool is_new = true;
  map_.visit_rows(row.range.begin, row.range.end, [&](const RangeRowView& known) {
    return is_new = known.ownership.shard != context_.shard &&
                    known.ownership.generation < row.ownership.generation;
  });
  return is_new;
}

void RangeOwnership::record_export(const RangeRow& row) {
  const RangeRowView owned = map_.find_row(row.range.begin);
  CHECK_INVARIANT(owned.ownership.shard == context_.shard && row.range.end <= owned.end &&
                      row.ownership.shard != context_.shard &&
                      row.ownership.generation == owned.ownership.generation + 1,
                  "shard={} exports key={} to shard={} under generation={}, but its row has "
                  "shard={} generation={}",
                  context_.shard, format_key(row.range.begin), row.ownership.shard,
                  row.ownership.generation, owned.ownership.shard, owned.ownership.generation);
  context_.output.record_ownership_change();
  assign_row(row);
}

void RangeOwnership::record_import(RangeRow row) {
  context_.output.record_acquisition();
  assign_row(row);
  const RangeRow imported = map_.find_row(row.range.begin).copy_row();
  row = imported;
  for (const RangeRowView& neighbor : map_.list_rows_around(imported.range.begin, 1)) {
    if (neighbor.ownership.shard != context_.shard) continue;
    if (neighbor.begin < row.range.begin) row.range.begin = neighbor.begin;
    if (neighbor.end > row.range.end) row.range.end = neighbor.end;
    row.ownership.generation = std::max(row.ownership.generation, neighbor.ownership.generation);
  }
  if (row != imported) assign_row(row);
}

std::vector<RangeRow> RangeOwnership::learn_hint(const RangeRowView& hint) {
  if (hint.ownership.shard == context_.shard) return {};
  std::vector<RangeRow> parts = map_.find_newer_parts(hint, context_.shard);
  for (const RangeRow& part : parts) assign_row(part);
  return parts;
}

void RangeOwnership::assign_row(const RangeRow& row) {
  last_owned_row_ = {};
  map_.assign_row(row);
  const std::string past_end = row.range.end + '\0';  // The row at `end` may have changed too.
  context_.store.erase_range(Table::kRange, row.range.begin, past_end);
  map_.visit_rows(row.range.begin, past_end, [&](const RangeRowView& stored) {
    if (stored.begin >= row.range.begin) {
      context_.store.put_record(Table::kRange, stored.begin, encode(stored.ownership));
    }
    return true;
  });
  if (change_observer_) change_observer_(row.range);
}

}  // namespace canopy
