// One page of a ScanSnapshot.
#include "model/snapshot_catalog.h"
#include "model/snapshot_scan.h"
#include "namespace/operations/tree_queries.h"
#include "transaction/local_reader.h"

namespace canopy {
namespace {

constexpr uint64_t kPageCountPerTurn = 16;  // For each of three tables.
constexpr uint64_t kRecordWork = 4;
constexpr size_t kMaxRemainderCount = 64;

Status check_snapshots(Execution& execution, const ScanSnapshot& scan) {
  ASSIGN_OR_RETURN(value, execution.read_shared_record(get_snapshot_catalog_key()));
  const auto catalog = decode_payload_record<SnapshotCatalog>(value);
  const auto exists = [&](Era number) {
    return catalog.find_snapshot(&Snapshot::number, number) != nullptr;
  };
  return {exists(scan.number) && (scan.base_number == 0 || exists(scan.base_number)) ? 0 : ESTALE};
}

// Lowers `range.end` if the records exceed a page, but visits the first key.
void collect_records(LocalReader& reader, Table table, const ScanSnapshot& scan, KeyRange& range,
                     std::vector<SnapshotRecord>& records) {
  const Era lower_number = std::min(scan.number, scan.base_number);
  uint64_t work = 0;
  reader.get_state().scan_since_era(
      table, KeyRange(range), lower_number, [&](std::string_view key, std::string_view value) {
        const VersionKey version =
            table == Table::kVersion ? split_version_key(key) : VersionKey{key, UINT32_MAX};
        if (work >= reader.get_turn_limit() / kPageCountPerTurn &&
            version.record_key > range.begin) {
          range.end = version.record_key;
          return false;
        }
        work += kRecordWork;
        const Era begin_era = get_record_era(value);
        const auto is_in = [&](Era number) {
          return begin_era < number && number <= version.end_era;
        };
        if (is_in(scan.number) == is_in(scan.base_number) || !is_versioned_record(value))
          return true;
        records.push_back(
            {std::string(version.record_key), std::string(value), is_in(scan.base_number)});
        work += key.size() + value.size();
        return true;
      });
  reader.add_work(work);
}

// Lowers `range.end` as collect_records does.
std::vector<VersionSum> sum_versions(LocalReader& reader, KeyRange& range) {
  std::map<std::pair<Era, Era>, VersionSum> sums;
  uint64_t work = 0;
  std::string last_key;
  reader.get_state().scan_since_era(Table::kVersion, KeyRange(range), 0,
                                    [&](std::string_view key, std::string_view value) {
                                      const VersionKey version = split_version_key(key);
                                      if (work >= reader.get_turn_limit() / kPageCountPerTurn &&
                                          !sums.empty() && version.record_key != last_key) {
                                        range.end = version.record_key;
                                        return false;
                                      }
                                      last_key = version.record_key;
                                      work += 2 * kRecordWork;
                                      const Era begin_era = get_record_era(value);
                                      VersionSum& sum = sums[{begin_era, version.end_era}];
                                      sum = {begin_era, version.end_era, sum.record_count + 1,
                                             sum.byte_count + key.size() + value.size()};
                                      return true;
                                    });
  reader.add_work(work);
  std::vector<VersionSum> result;
  result.reserve(sums.size());
  for (const auto& [eras, sum] : sums) result.push_back(sum);
  return result;
}

std::vector<KeyRange> divide_by_owner(const RangeMap& map, const KeyRange& range) {
  std::vector<KeyRange> parts;
  if (range.begin >= range.end) return parts;
  map.visit_rows(range.begin, range.end, [&](const RangeRowView& row) {
    std::string begin(std::max<std::string_view>(row.begin, range.begin));
    if (!parts.empty()) parts.back().end = begin;
    parts.push_back({std::move(begin), range.end});
    return parts.size() < kMaxRemainderCount;
  });
  return parts;
}

}  // namespace

Status execute_scan_snapshot(OperationContext& context) {
  if (context.has_flag(kIsRootSquashed) || context.resolver.is_confined()) return {EPERM};
  ASSIGN_OR_RETURN(scan, decode_argument<ScanSnapshot>(context));
  const auto is_valid_bound = [](const std::string& key) {
    return key == kKeySpaceEnd || is_record_key(key) ||
           is_valid_range({key, std::string(kKeySpaceEnd)});
  };
  if (scan.range.begin >= scan.range.end || !is_valid_bound(scan.range.begin) ||
      !is_valid_bound(scan.range.end)) {
    return {EINVAL};
  }
  if (scan.number != 0) RETURN_IF_ERROR(check_snapshots(context.execution, scan));
  LocalReader reader(context.execution);
  ASSIGN_OR_RETURN(range, reader.wait_for_readable_part(scan.range));
  SnapshotPage page;
  if (scan.number == 0) {
    page.sums = sum_versions(reader, range);
  } else {
    context.execution.enter_snapshot(scan.number, 0);  // The reply then waits for a commit.
    for (const Table table : {Table::kEntry, Table::kInode, Table::kVersion})
      collect_records(reader, table, scan, range, page.records);
    std::erase_if(page.records,
                  [&](const SnapshotRecord& record) { return record.key >= range.end; });
  }
  page.remainders = divide_by_owner(context.execution.get_range_map(), {range.end, scan.range.end});
  context.response.value = encode(page);
  return {};
}

}  // namespace canopy
