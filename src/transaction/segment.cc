#include "transaction/segment.h"

#include <iterator>

#include "model/record.h"
#include "transaction/directory_time.h"
#include "transaction/record_versions.h"

namespace canopy {
namespace {

constexpr size_t kSmallDirectorySize = 32;
constexpr size_t kMaxSegmentBytes = 2 << 20;  // Reached only by entries with large xattrs.
constexpr size_t kMaxTrashScanCount = 4096;

void read_entries(const StateStore& state, const Query& query, Segment& segment) {
  size_t byte_count = 0;
  state.scan_directory(
      Table::kEntry, query.key, segment.first_hash,
      [&](uint64_t hash, std::string_view name, std::string_view value) {
        if (hash > segment.last_hash) return false;
        // The hash is the cookie, so a page cannot end between names with equal hashes.
        if ((segment.entries.size() >= query.limit || byte_count >= kMaxSegmentBytes) &&
            hash != segment.entries.back().hash) {
          segment.next_hash = hash;
          return false;
        }
        if (segment.entries.size() == segment.entries.capacity()) {
          segment.entries.reserve(std::min<size_t>(
              query.limit, segment.entries.empty() ? kSmallDirectorySize : kMaxPageEntryCount));
        }
        segment.entries.push_back({hash, std::string(name), std::string(value)});
        byte_count += value.size();
        return true;
      });
}

bool may_hold_trash_entry(const StateStore& state, const Query& query, const Segment& segment) {
  bool is_possible = false;
  size_t record_count = 0;
  state.scan_directory(Table::kInode, query.key, segment.first_hash,
                       [&](uint64_t hash, std::string_view, std::string_view value) {
                         if (hash > segment.last_hash) return false;
                         is_possible = ++record_count > kMaxTrashScanCount || is_trash_entry(value);
                         return !is_possible;
                       });
  return is_possible;
}

bool is_certain(const Segment& segment, const ScannedEntry& entry) {
  return !segment.locked_hash || entry.hash < *segment.locked_hash;
}

// The part of `segment` before its first locked name, as one page of a longer listing.
DirectoryScan make_partial_page(Segment& segment) {
  std::erase_if(segment.entries,
                [&](const ScannedEntry& entry) { return !is_certain(segment, entry); });
  // The end of the last segment wraps to 0.
  return {Consistency::kAtomic, 0, std::move(segment.entries),
          segment.locked_hash.value_or(segment.next_hash.value_or(segment.last_hash + 1))};
}

}  // namespace

size_t Segment::count_bytes() const {
  size_t byte_count = 0;
  for (const ScannedEntry& entry : entries) byte_count += entry.name.size() + entry.value.size();
  return byte_count;
}

Segment read_segment(ShardTransport& transport, const Query& query, uint64_t first_hash,
                     uint64_t last_hash, const TransactionId& reader,
                     std::vector<EntryLock>& locks) {
  const StateStore& state = transport.context.get_state();
  const std::string& placement = query.key;
  const bool is_divided = first_hash > 0 || last_hash < UINT64_MAX;
  const DirectoryTimePart part =
      query.snapshot != 0 ? get_directory_time(state, placement).find_snapshot_value(query.snapshot)
      : query.kind == QueryKind::kTime
          ? correct_directory_time(transport.context, transport.clocks, placement, is_divided)
          : get_directory_time(state, placement);
  Segment segment{.first_hash = first_hash,
                  .last_hash = last_hash,
                  .time_ns = part.time_ns,
                  .corrected_ns = part.corrected_ns,
                  .restore_count = part.restore_count};
  if (query.limit > 0 && query.snapshot == 0) read_entries(state, query, segment);
  if (query.limit > 0 && query.snapshot != 0) read_snapshot_entries(state, query, segment);
  if (query.checks_trash && segment.entries.empty()) {
    // A handoff can separate a name's trash entries from it.
    segment.may_hold_trash =
        !transport.ownership.owns_range(make_hash_range(placement, last_hash)) ||
        may_hold_trash_entry(state, query, segment);
  }

  locks.clear();
  if (state.get_record_count(Table::kLock) == 0) return segment;
  const std::string end = last_hash == UINT64_MAX ? get_prefix_range(placement).end
                                                  : make_hash_boundary(placement, last_hash + 1);
  state.scan_range(Table::kLock, make_hash_boundary(placement, first_hash), end,
                   [&](std::string_view key, std::string_view value) {
                     const KeyParts parts = split_record_key(key);
                     if (parts.placement.size() != placement.size()) return true;
                     if (parts.kind != KeyKind::kEntry) {
                       // The lock of a vacant key may stand for a new trash entry.
                       segment.may_hold_trash |=
                           query.checks_trash && !state.find_value(Table::kInode, key);
                       return true;
                     }
                     if (segment.next_hash && parts.hash > *segment.next_hash) return false;
                     const auto holder = decode<TransactionId>(value);
                     if (holder != reader) locks.push_back({std::string(key), holder});
                     return true;
                   });
  if (!locks.empty()) segment.locked_hash = split_record_key(locks.front().key).hash;
  return segment;
}

std::vector<std::string> list_missing_slots(ShardTransport& transport, const Query& query,
                                            const Segment& segment) {
  const MissingSlots& missing_slots = transport.ownership.get_missing_slots();
  if (query.limit == 0 || missing_slots.is_empty()) return {};
  const KeyRange range{
      make_hash_boundary(query.key, segment.first_hash),
      make_hash_range(query.key, segment.next_hash.value_or(segment.last_hash)).end};
  return missing_slots.list_slots(range, size_t{query.limit} + 1, query.key);
}

DirectoryScan merge_segments(const Query& query, std::vector<Segment> segments) {
  DirectoryScan scan;
  DirectoryTimePart time;
  size_t entry_count = 0;
  bool is_truncated = false;
  bool has_lock = false;
  for (Segment& segment : segments) {
    if (query.kind == QueryKind::kEmptiness && !segment.entries.empty() &&
        is_certain(segment, segment.entries.front())) {
      return make_partial_page(segment);
    }
    time =
        merge_directory_times(time, {segment.time_ns, segment.corrected_ns, segment.restore_count});
    scan.may_hold_trash |= segment.may_hold_trash;
    entry_count += segment.entries.size();
    is_truncated |= segment.next_hash.has_value();
    has_lock |= segment.locked_hash.has_value();
  }
  scan.time_ns = time.time_ns;
  scan.mtime_ns = time.get_mtime_ns();
  // A probe waits for the locks that precede it, and later ones belong to concurrent operations.
  if (query.kind == QueryKind::kTime) return scan;
  if (query.is_page() &&
      (!query.needs_all_segments() || is_truncated || entry_count > query.limit)) {
    return make_partial_page(segments.front());
  }
  if (has_lock) return {Consistency::kInDoubt};
  for (Segment& segment : segments) {
    if (scan.entries.empty()) std::swap(scan.entries, segment.entries);
    std::move(segment.entries.begin(), segment.entries.end(), std::back_inserter(scan.entries));
  }
  if (segments.size() > 1) scan.consistency = Consistency::kUnconfirmed;
  return scan;
}

}  // namespace canopy
