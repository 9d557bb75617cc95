// Queries and comparisons whose results differ from the tree at every instant.
#include "client/admin/snapshot_diff.h"
#include "client/snapshots.h"
#include "simulation/mount_fixture.h"
#include "simulation/query_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class ConcurrentQueryTest : public TreeQueryTest {
 protected:
  // Counts the matches of a file that is renamed after the query has read the entries of "/a".
  int64_t count_matches_during_rename(const std::string& source, const std::string& destination) {
    execute_all({make_mkdir("/a/unread"), make_create(source)});
    move_subtree("/a/unread", kShardC);
    return std::ranges::count_if(find_paths("/a", {}, 2, {make_rename(source, destination)}),
                                 [](const std::string& path) { return path.ends_with("/file"); });
  }
};

TEST_F(ConcurrentQueryTest, FindReportsAFileThatMovesIntoAReadDirectory) {
  const int64_t match_count = count_matches_during_rename("/a/unread/file", "/a/file");
  EXPECT_KNOWN_BUG(EXPECT_EQ(match_count, 1));
}

TEST_F(ConcurrentQueryTest, FindReportsAFileThatLeavesAReadDirectoryOnce) {
  const int64_t match_count = count_matches_during_rename("/a/file", "/a/unread/file");
  EXPECT_KNOWN_BUG(EXPECT_EQ(match_count, 1));
}

class UnchangedFileDiffTest : public SimulatedMountTest {
 protected:
  // Renews the session of `second` meanwhile.
  Era take_snapshot(const std::string& name) {
    require_success(make_snapshot_request(CreateSnapshot{name}));
    while (fetch_snapshot_catalog(client).pending) run_mounts({&second}, kSessionTimeout / 16);
    return fetch_snapshot_catalog(client).find_snapshot(&Snapshot::name, name)->number;
  }

  BlockingClient client = get_client().make_blocking_client();
};

TEST_F(UnchangedFileDiffTest, OmitsAFileWhoseWriterCrashedBeforeBothSnapshots) {
  const OpenFilePointer file = require_value(first.create_empty_file("/a/file"));
  require_value(file->write_bytes(first, {}, {.bytes = "text"}));
  first.drops_notices = true;
  const Era old_number = take_snapshot("old");
  run_mounts({&second}, 3 * kSessionTimeout);
  ASSERT_EQ(fetch_attributes("/a/file").writer_count, 0);
  const Era new_number = take_snapshot("new");
  const Attributes old_file = require_value(second.stat_file("/.snapshots/old/a/file"));
  const Attributes new_file = require_value(second.stat_file("/.snapshots/new/a/file"));
  ASSERT_EQ(old_file.size, new_file.size);
  const size_t change_count = compare_snapshots(client, old_number, new_number).size();
  EXPECT_KNOWN_BUG(EXPECT_EQ(change_count, 0));
}

}  // namespace
}  // namespace canopy::simulation
