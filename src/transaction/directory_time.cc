#include "transaction/directory_time.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

void put_directory_time(LoggedStore& store, std::string_view placement,
                        const DirectoryTimePart& part) {
  store.put_record(Table::kDirectoryTime, placement, encode_directory_time(part));
}

bool is_wrong_time(const ShardContext& context, Nanoseconds time_ns) {
  return time_ns > context.clock.get_latest_wall_ns() + kWrongHybridLeadNs;
}

// `values` are as DirectoryTimePart::list_values returns them.
DirectoryTimePart find_value(const std::vector<DirectoryTimePart>& values, Era era) {
  const auto next = std::ranges::upper_bound(values, era, {}, &DirectoryTimePart::era);
  DirectoryTimePart value = next == values.begin() ? DirectoryTimePart{} : *std::prev(next);
  value.era = era;
  return value;
}

// The inverse of DirectoryTimePart::list_values. Omits the values that equal their predecessors.
DirectoryTimePart join_values(const std::vector<DirectoryTimePart>& values) {
  DirectoryTimePart part;
  for (const DirectoryTimePart& value : values) {
    if (std::tie(value.time_ns, value.corrected_ns, value.restore_count) ==
        std::tie(part.time_ns, part.corrected_ns, part.restore_count)) {
      continue;
    }
    std::string history = std::move(part.history);
    if (part.time_ns != 0 || !history.empty())
      append_encoded(history, part.time_ns, part.corrected_ns, part.restore_count, part.era);
    part = value;
    part.history = std::move(history);
  }
  return part;
}

// Stores those of `values` that are current, or that a snapshot needs.
void store_values(ShardContext& context, std::string_view placement,
                  const DirectoryTimePart& stored, const std::vector<DirectoryTimePart>& values) {
  std::vector<DirectoryTimePart> needed;
  needed.reserve(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    if (index + 1 == values.size() ||
        context.snapshots.needs_value(values[index].era, values[index + 1].era)) {
      needed.push_back(values[index]);
    }
  }
  if (!context.snapshots.needs_value(0, needed.front().era)) needed.front().era = 0;
  const DirectoryTimePart part = join_values(needed);
  if (part.is_empty()) {
    context.store.erase_record(Table::kDirectoryTime, placement);
  } else if (part != stored) {
    put_directory_time(context.store, placement, part);
  }
}

// Applies `change` to the current value, and to those of the snapshots above `era`.
void change_values(ShardContext& context, std::string_view placement, DirectoryTimePart stored,
                   Era era, const auto& change) {
  if (stored.era == era || (stored.era == 0 && !context.snapshots.needs_value(0, era))) {
    change(stored);
    if (stored.time_ns != 0) return put_directory_time(context.store, placement, stored);
    return store_values(context, placement, {}, stored.list_values());
  }
  std::vector<DirectoryTimePart> values = stored.list_values();
  auto value = std::ranges::lower_bound(values, era, {}, &DirectoryTimePart::era);
  if (value == values.end() || value->era != era)
    value = values.insert(value, find_value(values, era));
  std::for_each(value, values.end(), change);
  store_values(context, placement, stored, values);
}

DirectoryTimePart merge_current_values(const DirectoryTimePart& left,
                                       const DirectoryTimePart& right) {
  const auto get_order = [](const DirectoryTimePart& part) {
    return std::tuple(part.time_ns != 0, -part.restore_count, part.get_mtime_ns());
  };
  const DirectoryTimePart& later = get_order(left) < get_order(right) ? right : left;
  DirectoryTimePart merged{std::max(left.time_ns, right.time_ns), 0, later.restore_count, left.era};
  if (left.corrected_ns != 0 || right.corrected_ns != 0 || later.time_ns != merged.time_ns)
    merged.corrected_ns = later.get_mtime_ns();
  return merged;
}

}  // namespace

std::vector<DirectoryTimePart> DirectoryTimePart::list_values() const {
  constexpr size_t kUsualEncodedSize = 12;
  std::vector<DirectoryTimePart> values;
  values.reserve(history.size() / kUsualEncodedSize + 2);  // A change can add one.
  for (Decoder decoder(history); !decoder.is_at_end();) {
    values.push_back({decoder.read<Nanoseconds>(), decoder.read<Nanoseconds>(),
                      decoder.read<uint8_t>(), decoder.read<Era>()});
  }
  values.push_back({time_ns, corrected_ns, restore_count, era});
  return values;
}

DirectoryTimePart DirectoryTimePart::find_snapshot_value(Era number) const {
  return find_value(list_values(), number - 1);
}

DirectoryTimePart get_directory_time(const StateStore& state, std::string_view placement) {
  const auto value = state.find_value(Table::kDirectoryTime, placement);
  return value ? decode_directory_time(*value) : DirectoryTimePart{};
}

DirectoryTimePart merge_directory_times(const DirectoryTimePart& left,
                                        const DirectoryTimePart& right) {
  if (left.era == 0 && right.era == 0) return merge_current_values(left, right);
  const std::vector<DirectoryTimePart> left_values = left.list_values();
  const std::vector<DirectoryTimePart> right_values = right.list_values();
  std::vector<DirectoryTimePart> merged;
  std::ranges::set_union(left_values, right_values, std::back_inserter(merged), {},
                         &DirectoryTimePart::era, &DirectoryTimePart::era);
  for (DirectoryTimePart& value : merged)
    value = merge_current_values(find_value(left_values, value.era),
                                 find_value(right_values, value.era));
  return join_values(merged);
}

void raise_directory_time(LoggedStore& store, std::string_view placement,
                          const DirectoryTimePart& part) {
  const DirectoryTimePart stored = get_directory_time(store.get_state(), placement);
  const DirectoryTimePart merged = merge_directory_times(stored, part);
  if (merged != stored) put_directory_time(store, placement, merged);
}

void restore_directory_time(LoggedStore& store, std::string_view placement,
                            DirectoryTimePart part) {
  if (part.restore_count < UINT8_MAX) ++part.restore_count;
  raise_directory_time(store, placement, part);
}

void import_directory_time(ShardContext& context, std::string_view placement,
                           DirectoryTimePart part) {
  const Nanoseconds stored_ns = get_directory_time(context.get_state(), placement).time_ns;
  // The maximum may hide a change, so a stat must correct it even in an undivided directory.
  if (stored_ns != 0 && stored_ns != part.time_ns &&
      is_wrong_time(context, std::max(stored_ns, part.time_ns))) {
    part.corrected_ns = part.get_mtime_ns();
  }
  raise_directory_time(context.store, placement, part);
}

void advance_directory_time(ShardContext& context, std::string_view placement, Nanoseconds time_ns,
                            Era era) {
  change_values(context, placement, get_directory_time(context.get_state(), placement), era,
                [&](DirectoryTimePart& part) {
                  const bool is_corrected = part.corrected_ns != 0 && time_ns <= part.time_ns;
                  part.corrected_ns = is_corrected ? std::max(time_ns, part.corrected_ns + 1) : 0;
                  part.time_ns = std::max(time_ns, part.time_ns + 1);
                  part.restore_count = 0;
                });
}

void erase_directory_time(ShardContext& context, std::string_view placement) {
  change_values(
      context, placement, get_directory_time(context.get_state(), placement), context.snapshots.era,
      [](DirectoryTimePart& part) { part.time_ns = part.corrected_ns = part.restore_count = 0; });
}

void prune_directory_time(ShardContext& context, std::string_view placement) {
  const DirectoryTimePart stored = get_directory_time(context.get_state(), placement);
  store_values(context, placement, stored, stored.list_values());
}

DirectoryTimePart correct_directory_time(ShardContext& context, ShardClocks& clocks,
                                         std::string_view placement, bool is_divided) {
  DirectoryTimePart part = get_directory_time(context.get_state(), placement);
  if (part.restore_count > 0 || (!is_divided && part.corrected_ns == 0)) return part;
  const auto set_corrected_time = [&](Nanoseconds corrected_ns) {
    change_values(context, placement, part, context.snapshots.era,
                  [&](DirectoryTimePart& value) { value.corrected_ns = corrected_ns; });
    part.corrected_ns = corrected_ns;
  };
  if (is_wrong_time(context, part.get_mtime_ns())) {
    mark_trace_point("clock.corrected_directory_time");
    set_corrected_time(clocks.issue_hybrid_time());
  } else if (part.corrected_ns != 0 && part.time_ns <= context.clock.get_wall_ns()) {
    set_corrected_time(0);  // The clocks may have been behind when they corrected it.
  }
  return part;
}

}  // namespace canopy
