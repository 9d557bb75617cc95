// The cost of a scan of many key ranges.
#include "client/admin/record_scanner.h"

#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using RecordScannerTest = ScriptedTest;

// Each sample of the ownership distributes all unread queries again.
TEST_F(RecordScannerTest, SamplesOwnershipOnceForManySmallRanges) {
  constexpr uint64_t kRangeCount = 2048;
  create_files("/a/", 100);
  const std::string placement = fetch_placement("/a");
  std::vector<DumpRecords> queries;
  for (uint64_t index = 0; index < kRangeCount; ++index) {
    const uint64_t step = UINT64_MAX / kRangeCount + 1;
    queries.push_back(
        {Table::kEntry,
         {make_hash_boundary(placement, index * step),
          index + 1 == kRangeCount ? get_prefix_range(placement).end
                                   : make_hash_boundary(placement, (index + 1) * step)}});
  }
  int sample_count = 0;
  filter_messages(FilterAction::kHold, [&](const MessageView& message) {
    Decoder decoder(message.bytes);
    if (decoder.read<MessageType>() == MessageType::kAdminRequest &&
        decoder.read<ShardId>() == kShardA) {
      decoder.read_varint();
      sample_count +=
          std::holds_alternative<GetShardStatus>(decode<AdminRequest>(decoder.get_remainder()));
    }
    return false;
  });
  BlockingClient client = add_client().make_blocking_client();
  int record_count = 0;
  scan_records(client, queries, [&](Table, const KeyValue&) { ++record_count; });
  release_messages();
  EXPECT_EQ(record_count, 100);
  EXPECT_EQ(sample_count, 1);
}

}  // namespace
}  // namespace canopy::simulation
