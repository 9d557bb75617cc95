// `snapshot diff`, the metadata that snapshots retain, and their check by fsck.
#include "client/admin/snapshot_diff.h"

#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "client/admin/snapshot_checker.h"
#include "client/admin/snapshot_scanner.h"
#include "client/admin/snapshot_sums.h"
#include "client/snapshots.h"
#include "client/trash.h"
#include "simulation/query_fixture.h"

namespace canopy::simulation {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class SnapshotDiffTest : public TreeQueryTest {
 protected:
  Era take_snapshot() { return create_snapshot(*client, std::to_string(snapshot_count++)).number; }
  Paths list_changes(Era old_number, Era new_number) {
    Paths lines;
    for (const SnapshotChange& change : compare_snapshots(*client, old_number, new_number)) {
      lines.push_back(fmt::format("{} {}{}", "->+M"[static_cast<int>(change.kind)], change.old_path,
                                  change.path));
    }
    return lines;
  }

  int snapshot_count = 0;
};

TEST_F(SnapshotDiffTest, ListsEveryNameOfModifiedFileAndNothingBelowRenamedDirectory) {
  execute_all({make_mkdir("/a/d"), make_create("/a/d/f"), make_create("/a/d/same"),
               make_link("/a/d/f", "/b/f"), make_link("/a/d/f", "/c/f"), make_create("/a/replaced"),
               make_create("/a/linked")});
  const Era before = take_snapshot();
  execute_all({make_rename("/a/d", "/b/d"), make_set_xattr("/c/f", 1), make_create("/a/temporary"),
               make_rename("/a/temporary", "/a/replaced"), make_link("/a/linked", "/c/link")});
  const Era after = take_snapshot();
  require_success(make_unlink("/c/f"));
  EXPECT_THAT(list_changes(before, after),
              ElementsAre("- /a/replaced", "+ /a/replaced", "> /a/d/b/d", "M /b/d/f", "M /b/f",
                          "M /c/f", "+ /c/link"));
}

TEST_F(SnapshotDiffTest, DetectsRenameIntoLaterDirectoryWithTheSamePlacement) {
  execute_all({make_mkdir("/a/d"), make_create("/a/d/f"), make_rename("/a/d", "/a/e")});
  const std::string placement = fetch_placement("/a/e");
  const Era before = take_snapshot();
  execute_all({make_rename("/a/e/f", "/a/f"), make_rmdir("/a/e")});
  run_for(2 * NamespaceSettings().forwarding_retention_ns);
  execute_all({make_mkdir("/a/d"), make_rename("/a/f", "/a/d/f")});
  ASSERT_EQ(fetch_placement("/a/d"), placement);
  EXPECT_THAT(list_changes(before, take_snapshot()),
              ElementsAre("+ /a/d", "> /a/e/f/a/d/f", "- /a/e"));
}

TEST_F(SnapshotDiffTest, FindsDeepDirectoriesAndIgnoresTheTrash) {
  std::string path = "/a";
  for (int depth = 0; depth < 40; ++depth) require_success(make_mkdir(path += "/d"));
  execute_all({make_create(path + "/f"), make_link(path + "/f", "/a/link")});
  set_trash_policy({*client, {}, make_error_handler()}, "/a", 3600);
  const Era before = take_snapshot();
  execute_all({make_unlink(path + "/f"), make_chmod("/a/link", 0600)});
  EXPECT_THAT(list_changes(before, take_snapshot()), ElementsAre("- " + path + "/f", "M /a/link"));
}

// The source's shard gets its half of the rename only after the snapshot.
TEST_F(SnapshotDiffTest, WaitsForRedoOfEarlierEra) {
  require_success(make_create("/a/old"));
  cache_all_paths();
  const Era before = take_snapshot();
  const Future<Response> rename = start_request(make_rename("/a/old", "/b/new"));
  wait_for_trace_point("transaction.decided");
  hold_shard_messages(kShardB, kShardA);
  ASSERT_EQ(wait_for_error(rename), 0);
  const Era after = take_snapshot();
  get_scheduler().schedule_after(200 * kMillisecond, [this] { release_messages(); });
  EXPECT_THAT(list_changes(before, after), ElementsAre("> /a/old/b/new"));
}

TEST_F(SnapshotDiffTest, SumsRetainedRecordsAndFailsAfterDeletion) {
  create_files("/a/", 30);
  const Era first = take_snapshot();
  require_success(make_unlink("/a/0"));
  const Era second = take_snapshot();
  find_paths("/a", {.removes_matches = true});
  const auto retained = measure_retained_metadata(*client, {first, second});
  EXPECT_EQ(retained[0].record_count, 30);
  EXPECT_EQ(retained[1].record_count, 29);
  EXPECT_EQ(retained[0].exclusive_byte_count, retained[0].byte_count - retained[1].byte_count);
  EXPECT_EQ(retained[1].exclusive_byte_count, 0);
  EXPECT_THAT([&] { check_repair_keeps_snapshots(*client); },
              ThrowsMessage<std::runtime_error>(HasSubstr("2 snapshots")));

  const std::vector<Snapshot> snapshots = fetch_snapshot_catalog(*client).snapshots;
  delete_snapshot(*client, "1");
  EXPECT_THAT([&] { list_changes(first, second); },
              ThrowsMessage<SnapshotError>(HasSubstr("deleted")));
  std::vector<FsckProblem> problems;
  EXPECT_EQ(check_snapshots(*client, snapshots, problems), 1);
  EXPECT_THAT(problems, IsEmpty());
}

TEST_F(SnapshotDiffTest, ScansFromTheEndOfASlotInADeepDirectory) {
  std::string placement;
  for (uint64_t inode_number = 1; inode_number <= 3; ++inode_number)
    placement = make_unique_placement(make_entry_key(placement, "d"), inode_number);
  while (placement.size() + kStepSize <= kMaxPlacementSize) append_predicted_step(placement, "d");
  const std::string boundary = get_prefix_range(make_slot(placement, 7)).end;
  const Era number = take_snapshot();
  const auto count_records = [&](std::vector<KeyRange> ranges) {
    size_t count = 0;
    scan_snapshot(*client, number, 0, std::move(ranges), [&](const SnapshotRecord&) { ++count; });
    return count;
  };
  EXPECT_EQ(count_records({{"", boundary}, {boundary, std::string(kKeySpaceEnd)}}),
            count_records({get_prefix_range({})}));
}

TEST_F(SnapshotDiffTest, NeedsUnconfinedAdministratorKey) {
  const Request request{.operation = Operation::kAccess,
                        .flags = kIsTreeQuery,
                        .value = encode(ScanSnapshot{take_snapshot(), 0, get_prefix_range({})})};
  static Handle root;  // Outlives the cluster.
  root = require_success(make_stat("/a")).handle;
  EXPECT_EQ(add_client(Role::kClient).execute_request(request).error, EPERM);
  EXPECT_EQ(add_client(Role::kAdministrator, root).execute_request(request).error, EPERM);
  EXPECT_EQ(get_error(request), 0);
}

// Each record of an older snapshot is lost, or is also in the newer one, in turn.
TEST_F(SnapshotDiffTest, SumsDetectEachLostOrRepeatedRecordThatOthersDependOn) {
  execute_all({make_mkdir("/a/d"), make_create("/a/d/f"), make_link("/a/d/f", "/b/f"),
               make_rename("/a/d", "/c/d"), make_create("/a/moved")});
  const Era before = take_snapshot();
  execute_all({make_unlink("/c/d/f"), make_rmdir("/c/d"), make_rename("/a/moved", "/b/moved")});
  const Era after = take_snapshot();
  SnapshotSums newer;
  scan_snapshot(*client, after, 0, {get_prefix_range({})},
                [&](const SnapshotRecord& record) { newer.add_record(record); });
  EXPECT_EQ(newer.find_defect(), std::nullopt);
  std::vector<SnapshotRecord> records;
  scan_snapshot(*client, before, after, {get_prefix_range({})},
                [&](const SnapshotRecord& record) { records.push_back(record); });
  ASSERT_EQ(records.size(), 7);
  for (size_t skipped_index = 0; skipped_index <= records.size(); ++skipped_index) {
    SnapshotSums older = newer;
    bool is_detectable = false;
    for (size_t index = 0; index < records.size(); ++index) {
      if (index != skipped_index) older.add_record(records[index]);
      // Nothing refers to a file with one name.
      if (index == skipped_index)
        is_detectable = !records[index].key.ends_with("moved") || records[index].is_in_base;
    }
    EXPECT_EQ(older.find_defect().has_value(), is_detectable) << skipped_index;
  }
  EXPECT_EQ(run_fsck(*client).snapshot_count, 2);
}

}  // namespace
}  // namespace canopy::simulation
