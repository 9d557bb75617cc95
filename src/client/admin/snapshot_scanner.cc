#include "client/admin/snapshot_scanner.h"

#include <fmt/core.h>

#include <cstring>

#include "client/query_transport.h"
#include "client/snapshots.h"
#include "model/record.h"

namespace canopy {
namespace {

constexpr size_t kMaxOutstandingCount = 32;

// The handle only sends the request to the owner of a slot near `key`.
Handle make_routing_handle(std::string_view key) {
  // The end of a slot has the form of a further step, which may exceed the limit.
  const std::string_view placement = get_placement(key.substr(0, kMaxPlacementSize));
  const uint64_t hash32 = std::min(find_first_slot(placement, key), kSlotCount - 1);
  return encode_handle({0, make_inode_key(make_hash_boundary(placement, hash32 << 32), 0)});
}

SnapshotPage read_page(const Response& response) {
  if (response.error == kOutcomeUnknown)
    throw UnavailableError("the cluster did not answer a read of a snapshot");
  if (response.error == 0) return decode<SnapshotPage>(response.value);
  throw SnapshotError(response.error,
                      fmt::format("cannot read a snapshot: {}",
                                  response.error == ESTALE ? "it has been deleted"
                                                           : std::strerror(response.error)));
}

void scan_pages(BlockingClient& client, Era number, Era base_number, std::vector<KeyRange> ranges,
                absl::FunctionRef<void(const SnapshotPage&)> visit) {
  QueryTransport transport(client, {});
  uint64_t record_count = 0;
  for (size_t outstanding_count = 0; outstanding_count > 0 || !ranges.empty();) {
    for (; !ranges.empty() && outstanding_count < kMaxOutstandingCount; ranges.pop_back()) {
      ++outstanding_count;
      transport.submit_request(0,
                               {.operation = Operation::kAccess,
                                .location = {make_routing_handle(ranges.back().begin), {}},
                                .flags = kIsTreeQuery,
                                .value = encode(ScanSnapshot{number, base_number, ranges.back()})});
    }
    for (const auto& [id, response] : transport.wait_for_completions()) {
      --outstanding_count;
      SnapshotPage page = read_page(response);
      visit(page);
      record_count += page.records.size();
      std::ranges::move(page.remainders, std::back_inserter(ranges));
    }
    client.report_progress(fmt::format("read {} records of a snapshot", record_count));
  }
}

}  // namespace

void scan_snapshot(BlockingClient& client, Era number, Era base_number,
                   std::vector<KeyRange> ranges,
                   absl::FunctionRef<void(const SnapshotRecord&)> visit) {
  scan_pages(client, number, base_number, std::move(ranges), [&](const SnapshotPage& page) {
    for (const SnapshotRecord& record : page.records) visit(record);
  });
}

std::vector<RetainedMetadata> measure_retained_metadata(BlockingClient& client,
                                                        const std::vector<Era>& numbers) {
  std::vector<RetainedMetadata> totals(numbers.size());
  scan_pages(client, 0, 0, {get_prefix_range({})}, [&](const SnapshotPage& page) {
    for (const VersionSum& sum : page.sums) {
      const auto first = std::ranges::upper_bound(numbers, sum.begin_era) - numbers.begin();
      const auto end = std::ranges::upper_bound(numbers, sum.end_era) - numbers.begin();
      for (auto index = first; index < end; ++index) {
        totals[index].record_count += sum.record_count;
        totals[index].byte_count += sum.byte_count;
        if (end - first == 1) totals[index].exclusive_byte_count += sum.byte_count;
      }
    }
  });
  return totals;
}

}  // namespace canopy
