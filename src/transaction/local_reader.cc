#include "transaction/local_reader.h"

#include "transaction/record_versions.h"

namespace canopy {
namespace {

KeyRange make_interval_range(std::string_view placement, const HashInterval& interval) {
  return {make_hash_boundary(placement, interval.first_hash),
          make_hash_range(placement, interval.last_hash).end};
}

}  // namespace

std::optional<uint64_t> LocalReader::find_unreadable_hash(std::string_view placement,
                                                          const HashInterval& segment) {
  if (transport_.context.get_state().get_record_count(Table::kLock) == 0 &&
      transport_.ownership.get_missing_slots().is_empty()) {
    return std::nullopt;
  }
  KeyRange range = make_interval_range(placement, segment);
  const std::string end = range.end;
  transport_.slot_requester.limit_to_present_slots(range, placement);
  if (const auto locked_hash = find_locked_hash(placement, range)) return locked_hash;
  if (range.end == end) return std::nullopt;
  const uint64_t missing_hash32 = load_big_endian32(range.end.data() + placement.size());
  return std::max(segment.first_hash, missing_hash32 << 32);
}

// A lock may stand for an acknowledged write, also of an absent name.
std::optional<uint64_t> LocalReader::find_locked_hash(std::string_view placement,
                                                      const KeyRange& range) {
  std::optional<uint64_t> locked_hash;
  transport_.context.get_state().scan_range(
      Table::kLock, range.begin, range.end, [&](std::string_view key, std::string_view) {
        ++searched_count_;
        const KeyParts parts = split_record_key(key);
        if (parts.placement.size() == placement.size() && parts.kind == KeyKind::kEntry)
          locked_hash = parts.hash;
        return !locked_hash;
      });
  return locked_hash;
}

std::optional<uint64_t> LocalReader::scan_entries(std::string_view placement,
                                                  const HashInterval& interval,
                                                  DirectoryVisitor visit) {
  const StateStore& state = transport_.context.get_state();
  if (get_snapshot() == 0) {
    execution_.add_dependency(
        transport_.context.store.get_writes().find_directory_write(placement));
    state.scan_directory(Table::kEntry, placement, interval.first_hash,
                         [&](uint64_t hash, std::string_view name, std::string_view value) {
                           return hash <= interval.last_hash && visit(hash, name, value);
                         });
    return std::nullopt;
  }
  const Query query{.kind = QueryKind::kPartialPage,
                    .key = std::string(placement),
                    .limit = kMaxPageEntryCount,
                    .snapshot = get_snapshot()};
  Segment segment{interval.first_hash, interval.last_hash};
  searched_count_ += read_snapshot_entries(state, query, segment);
  for (const ScannedEntry& entry : segment.entries) {
    if (!visit(entry.hash, entry.name, entry.value)) return std::nullopt;
  }
  return segment.next_hash;
}

std::optional<std::string_view> LocalReader::find_record(std::string_view key) {
  const OwnedRecords& records = execution_.sources_.records;
  if (!transport_.ownership.owns_key(key) || records.find_lock_holder(key)) return std::nullopt;
  if (get_snapshot() != 0)
    return find_snapshot_value(transport_.context.get_state(), key, get_snapshot());
  execution_.add_dependency(transport_.context.store.get_writes().find_record_write(key));
  return records.find_value(key);
}

std::optional<DirectoryScan> LocalReader::find_directory_time(std::string_view placement) {
  const StateStore& state = transport_.context.get_state();
  if (find_owner(make_hash_boundary(placement, 0)) != get_shard() ||
      find_segment_last_hash(placement, {}) != UINT64_MAX ||
      (state.get_record_count(Table::kLock) > 0 &&
       find_locked_hash(placement, make_interval_range(placement, {})))) {
    return std::nullopt;
  }
  DirectoryTimePart part = get_directory_time(state, placement);
  if (get_snapshot() != 0) part = part.find_snapshot_value(get_snapshot());
  if (part.corrected_ns != 0) return std::nullopt;  // A stat may rewrite it.
  execution_.add_dependency(transport_.context.store.get_writes().find_directory_write(placement));
  return DirectoryScan{.time_ns = part.time_ns, .mtime_ns = part.get_mtime_ns()};
}

Result<KeyRange> LocalReader::wait_for_readable_part(KeyRange range) {
  if (!transport_.ownership.owns_key(range.begin))
    return execution_.block_execution({Blocker::Kind::kRemoteRecord, range.begin});
  range.end =
      std::min(range.end, std::string(execution_.get_range_map().find_row(range.begin).end));
  transport_.slot_requester.limit_to_present_slots(range);
  std::string locked_key;
  get_state().scan_range(Table::kLock, range.begin, range.end,
                         [&](std::string_view key, std::string_view) {
                           if (!execution_.holds_lock(key)) locked_key = key;
                           return locked_key.empty();
                         });
  if (locked_key.empty()) return range;
  if (locked_key == range.begin) return execution_.read_local_record(locked_key).get_status();
  return KeyRange{range.begin, locked_key};
}

}  // namespace canopy
