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

}  // namespace

DirectoryTimePart decode_directory_time(std::string_view value) {
  DirectoryTimePart part{static_cast<Nanoseconds>(load_big_endian64(value.data()))};
  if (value.size() >= 2 * sizeof(Nanoseconds)) {
    part.corrected_ns =
        static_cast<Nanoseconds>(load_big_endian64(value.data() + sizeof(Nanoseconds)));
  }
  if (value.size() % sizeof(Nanoseconds) != 0)
    part.restore_count = static_cast<uint8_t>(value.back());
  return part;
}

DirectoryTimePart get_directory_time(const StateStore& state, std::string_view placement) {
  const auto value = state.find_value(Table::kDirectoryTime, placement);
  return value ? decode_directory_time(*value) : DirectoryTimePart{};
}

DirectoryTimePart merge_directory_times(const DirectoryTimePart& left,
                                        const DirectoryTimePart& right) {
  const auto get_order = [](const DirectoryTimePart& part) {
    return std::tuple(part.time_ns != 0, -part.restore_count, part.get_mtime_ns());
  };
  const DirectoryTimePart& later = get_order(left) < get_order(right) ? right : left;
  DirectoryTimePart merged{std::max(left.time_ns, right.time_ns), 0, later.restore_count};
  if (left.corrected_ns != 0 || right.corrected_ns != 0 || later.time_ns != merged.time_ns)
    merged.corrected_ns = later.get_mtime_ns();
  return merged;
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

void advance_directory_time(LoggedStore& store, std::string_view placement, Nanoseconds time_ns) {
  const DirectoryTimePart stored = get_directory_time(store.get_state(), placement);
  DirectoryTimePart part{std::max(time_ns, stored.time_ns + 1)};
  if (stored.corrected_ns != 0 && time_ns <= stored.time_ns)
    part.corrected_ns = std::max(time_ns, stored.corrected_ns + 1);
  put_directory_time(store, placement, part);
}

DirectoryTimePart correct_directory_time(ShardContext& context, ShardClocks& clocks,
                                         std::string_view placement, bool is_divided) {
  DirectoryTimePart part = get_directory_time(context.get_state(), placement);
  if (part.restore_count > 0 || (!is_divided && part.corrected_ns == 0)) return part;
  if (is_wrong_time(context, part.get_mtime_ns())) {
    mark_trace_point("clock.corrected_directory_time");
    part.corrected_ns = clocks.issue_hybrid_time();
    put_directory_time(context.store, placement, part);
  } else if (part.corrected_ns != 0 && part.time_ns <= context.clock.get_wall_ns()) {
    part.corrected_ns = 0;  // The clocks may have been behind when they corrected it.
    put_directory_time(context.store, placement, part);
  }
  return part;
}

}  // namespace canopy
