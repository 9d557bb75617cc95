#include "transaction/record_versions.h"

#include "model/record.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Each per table and page.
constexpr size_t kMaxVisitedCount = 4096;
constexpr size_t kMaxPageBytes = 1 << 20;

bool is_needed(const ShardContext& context, std::string_view value, Era end_era) {
  return is_versioned_record(value) &&
         context.snapshots.needs_value(get_record_era(value), end_era);
}

// Adds to `segment` the entries of one table, and lowers its `next_hash` at a limit.
class PageCollector {
 public:
  PageCollector(const Query& query, Segment& segment) : query_(query), segment_(segment) {}

  size_t get_visited_count() const { return visited_count_; }
  // Returns false at the end of the page.
  bool add_record(uint64_t hash, std::string_view name, std::string_view value, bool is_visible) {
    if (hash > segment_.last_hash || (segment_.next_hash && hash >= *segment_.next_hash))
      return false;
    const bool is_full = entry_count_ >= query_.limit || byte_count_ >= kMaxPageBytes ||
                         visited_count_++ >= kMaxVisitedCount;
    if (is_full && hash != previous_hash_) {
      segment_.next_hash = hash;
      return false;
    }
    previous_hash_ = hash;
    if (!is_visible) return true;
    segment_.entries.push_back({hash, std::string(name), std::string(value)});
    ++entry_count_;
    byte_count_ += value.size();
    return true;
  }

 private:
  const Query& query_;
  Segment& segment_;
  uint64_t previous_hash_ = 0;
  size_t entry_count_ = 0;
  size_t byte_count_ = 0;
  size_t visited_count_ = 0;
};

// Unlike StateStore::scan_directory, this passes over no subdirectory beyond the page.
size_t collect_versions(const StateStore& state, const Query& query, Segment& segment) {
  const std::string& placement = query.key;
  const std::string end =
      make_hash_range(placement, segment.next_hash.value_or(segment.last_hash)).end;
  PageCollector collector(query, segment);
  for (std::string next = make_hash_boundary(placement, segment.first_hash); next < end;) {
    const std::string begin = std::exchange(next, end);
    state.scan_range(Table::kVersion, begin, end,
                     [&](std::string_view key, std::string_view value) {
                       if (get_step_size(key, placement.size()) != 0) {
                         next = get_prefix_range(key.substr(0, placement.size() + kStepSize)).end;
                         return false;
                       }
                       const VersionKey version = split_version_key(key);
                       const KeyParts parts = split_record_key(version.record_key);
                       return collector.add_record(parts.hash, parts.suffix, value,
                                                   parts.kind == KeyKind::kEntry &&
                                                       get_record_era(value) < query.snapshot &&
                                                       query.snapshot <= version.end_era);
                     });
  }
  return collector.get_visited_count();
}

}  // namespace

bool needs_version(const ShardContext& context, std::string_view key, Era era) {
  return is_needed(context, context.get_state().find_value(get_record_table(key), key).value_or(""),
                   era);
}

void write_versioned_record(ShardContext& context, std::string_view key, std::string_view value,
                            Era era) {
  const Table table = get_record_table(key);
  const bool has_snapshot = context.snapshots.needs_value(0, era);
  if (has_snapshot) {
    const std::string_view previous = context.get_state().find_value(table, key).value_or("");
    if (is_needed(context, previous, era)) {
      mark_trace_point("snapshots.saved_version");
      context.store.put_record(Table::kVersion, make_version_key(key, era), std::string(previous));
    }
  }
  if (value.empty()) {
    context.store.erase_record(table, key);
  } else if (has_snapshot && is_versioned_record(value)) {
    context.store.put_record(table, key, add_stamp(era, value));
  } else {
    context.store.put_record(table, key, remove_stamp(value));
  }
}

std::string_view find_snapshot_value(const StateStore& state, std::string_view key, Era number) {
  const std::string_view current = state.find_value(get_record_table(key), key).value_or("");
  if (is_versioned_record(current) && get_record_era(current) < number) return current;
  std::string version_key;
  state.scan_range(Table::kVersion, make_version_key(key, number),
                   make_version_key(key, UINT32_MAX),
                   [&](std::string_view found, std::string_view) {
                     version_key = found;
                     return false;
                   });
  if (version_key.empty()) return {};
  const std::string_view value = state.find_value(Table::kVersion, version_key).value_or("");
  return get_record_era(value) < number ? value : std::string_view();
}

size_t read_snapshot_entries(const StateStore& state, const Query& query, Segment& segment) {
  PageCollector collector(query, segment);
  state.scan_directory(Table::kEntry, query.key, segment.first_hash,
                       [&](uint64_t hash, std::string_view name, std::string_view value) {
                         return collector.add_record(hash, name, value,
                                                     get_record_era(value) < query.snapshot);
                       });
  std::vector<ScannedEntry>& entries = segment.entries;
  const auto current_count = std::ssize(entries);
  const size_t visited_count =
      collector.get_visited_count() + collect_versions(state, query, segment);
  std::ranges::inplace_merge(
      entries, entries.begin() + current_count, {},
      [](const ScannedEntry& entry) { return std::tie(entry.hash, entry.name); });
  for (size_t index = 0; index < entries.size(); ++index) {
    const uint64_t hash = entries[index].hash;
    if (index >= query.limit && hash != entries[index - 1].hash)
      segment.next_hash = std::min(hash, segment.next_hash.value_or(hash));
    if (segment.next_hash && hash >= *segment.next_hash) entries.resize(index);
  }
  return visited_count;
}

}  // namespace canopy
