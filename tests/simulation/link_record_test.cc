// The links of inodes (model/link.h). The fsck at the end of each test compares them with the
// names.
#include "simulation/link_fixture.h"
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

using testing::Pair;

using LinkRecordTest = ScriptedTest;

TEST_F(LinkRecordTest, FileWithOneNameHasNoLinkRecord) {
  require_success(make_create("/a/f"));
  require_success(make_rename("/a/f", "/a/g"));
  require_success(make_request(Operation::kRetainHandle, "/a/g"));
  require_success(make_rename("/a/g", "/b/h"));
  EXPECT_THAT(fetch_link_names(*this, "/b/h"), ElementsAre(Pair(kFirstLinkId, "h")));
  EXPECT_EQ(get_trace_point_count("links.wrote_record"), 0);
}

TEST_F(LinkRecordTest, FollowEveryChangeOfAName) {
  require_success(make_create("/a/f"));
  for (const char* path : {"/b/g", "/c/h", "/a/i"}) require_success(make_link("/a/f", path));
  EXPECT_THAT(fetch_link_names(*this, "/a/f"),
              ElementsAre(Pair(1, "f"), Pair(2, "g"), Pair(3, "h"), Pair(4, "i")));
  require_success(make_unlink("/a/f"));
  require_success(make_rename("/b/g", "/c/renamed"));
  require_success(make_create("/b/other"));
  require_success(make_rename("/b/other", "/c/h"));
  require_success(make_mkdir("/b/exchanged"));
  require_success(make_rename("/b/exchanged", "/a/i", kExchange));
  EXPECT_THAT(fetch_link_names(*this, "/c/renamed"),
              ElementsAre(Pair(2, "renamed"), Pair(4, "exchanged")));
  EXPECT_THAT(fetch_link_names(*this, "/a/i"), ElementsAre(Pair(1, "i")));
  for (const char* path : {"/a/j", "/a/k"}) require_success(make_link("/c/renamed", path));
  EXPECT_THAT(fetch_link_names(*this, "/a/j"),
              ElementsAre(Pair(1, "j"), Pair(2, "renamed"), Pair(4, "exchanged"), Pair(5, "k")));

  const std::string inode_key = fetch_inode_key(*this, "/a/j");
  for (const char* path : {"/a/j", "/a/k", "/c/renamed", "/b/exchanged"})
    require_success(make_unlink(path));
  EXPECT_THAT(fetch_inode_records(*this, inode_key), IsEmpty());
}

TEST_F(LinkRecordTest, ChangeWhileARangeBoundaryDividesThem) {
  require_success(make_create("/a/f"));
  for (int index = 2; index <= 6; ++index)
    require_success(make_link("/a/f", fmt::format("/b/{}", index)));
  const std::string inode_key = fetch_inode_key(*this, "/a/f");
  move_range({make_link_key(inode_key, 4), fetch_entry_range("/a/f").end}, kSpareShard);
  require_all_successes({make_unlink("/b/2"), make_unlink("/b/5"), make_link("/a/f", "/c/7"),
                         make_rename("/b/3", "/c/3"), make_rename("/b/6", "/c/6")});
  EXPECT_THAT(fetch_link_names(*this, "/a/f"),
              ElementsAre(Pair(1, "f"), Pair(3, "3"), Pair(4, "4"), Pair(6, "6"), Pair(7, "7")));
}

using DividedSlotTest = SimulatedMountTest;

TEST_F(DividedSlotTest, ScanSeparatesAWrittenFileWhoseInodeKeyIsOnAnotherShard) {
  const auto file = require_value(first.create_file("/a/f"));
  const std::string inode_key = fetch_inode_key(*this, "/a/f");
  ASSERT_THAT(fetch_inode_records(*this, inode_key), IsEmpty());
  move_range({inode_key, fetch_entry_range("/a/f").end}, kSpareShard);
  for (Handle cursor = get_first_orphan_cursor(); !cursor.empty();)
    cursor =
        decode<Handle>(require_success(make_mount_request(cursor, SeparateWrittenFiles{})).value);
  EXPECT_THAT(fetch_link_names(*this, "/a/f"), ElementsAre(Pair(kFirstLinkId, "f")));
}

TEST(LinkCountTest, ChangeWritesOneOf70000RecordsAndHandoffsDivideThem) {
  constexpr int kLinkCount = 70'000;
  ClusterOptions options = make_scripted_options();
  options.records_history = false;
  ScriptedCluster cluster(options);
  cluster.require_success(make_create("/a/f"));
  const auto add_links = [&](int first, int end) {
    std::vector<Request> links;
    for (int index = first; index < end; ++index)
      links.push_back(make_link("/a/f", fmt::format("/a/{}", index)));
    cluster.require_all_successes(links);
  };
  const auto measure_changes = [&] {
    const uint64_t write_count = cluster.get_trace_point_count("links.wrote_record");
    for (const Request& request :
         {make_link("/a/f", "/b/g"), make_rename("/b/g", "/c/g"), make_unlink("/c/g")}) {
      cluster.require_success(request);
    }
    return cluster.get_trace_point_count("links.wrote_record") - write_count;
  };
  add_links(0, 10);
  EXPECT_EQ(measure_changes(), 3);
  for (int index = 10; index < kLinkCount; index += 1000)
    add_links(index, std::min(index + 1000, kLinkCount));
  EXPECT_EQ(measure_changes(), 3);
  const std::string inode_key = fetch_inode_key(cluster, "/a/f");
  EXPECT_LT(
      encode_record(std::get<Inode>(fetch_inode_records(cluster, inode_key).at(inode_key))).size(),
      80);

  cluster.start_move(cluster.fetch_entry_range("/a/f"), kSpareShard);
  cluster.wait_for_trace_point("migration.divided_slot");
  add_links(kLinkCount, kLinkCount + 100);
  cluster.move_range(cluster.fetch_entry_range("/a/f"), kSpareShard);
  EXPECT_GT(cluster.get_trace_point_count("migration.divided_slot"), 40);
  EXPECT_EQ(fetch_link_names(cluster, "/a/f").size(), kLinkCount + 101);
  cluster.repair_and_verify();
}

}  // namespace
}  // namespace canopy::simulation
