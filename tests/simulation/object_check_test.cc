// `fsck --data-directory` and `--settle`.
#include "client/trash.h"
#include "client/tree_sealer.h"
#include "simulation/recovery_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ObjectCheckTest : public RecoveryFixture {
 protected:
  std::vector<ProblemKind> list_problems(bool settles_sizes = false) {
    std::vector<ProblemKind> kinds;
    for (const FsckProblem& problem : check_objects(settles_sizes).problems)
      kinds.push_back(problem.kind);
    return kinds;
  }
  uint64_t fetch_size() { return cluster->require_success(make_stat("/b/file")).attributes.size; }
  // Restores a backup that was taken before `text` was written to "/b/file".
  void restore_after_write(std::string_view text) {
    create_backup(*client, backup_file);
    unseal_tree(*client, {}, "/b");
    write_file("/b/file", text);
    restore_into_new_cluster();
  }
  void move_file_to_trash() {
    set_trash_policy({*client, {}}, "/b", 3600);
    cluster->require_success(make_unlink("/b/file"));
  }

  const uint64_t inode_number = create_file("/b/file");
};

TEST_F(ObjectCheckTest, SettlesFileWhoseFirstWriteFollowedTheBackup) {
  restore_after_write("contents");
  EXPECT_THAT(list_problems(), ElementsAre(ProblemKind::kMismatchedObject));
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  EXPECT_EQ(fetch_size(), 8);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ObjectCheckTest, SettlesBlocksOfTruncatedFileThatWasWrittenInPlaceAfterTheBackup) {
  cluster->require_success({.operation = Operation::kSetattr,
                            .location = {{}, "/b/file"},
                            .flags = kSetSize,
                            .size = 8});
  {
    const auto mount = start_mount();
    const auto file = require_value(mount->open_file(make_stat("/b/file")));
    ASSERT_FALSE(require_value(file->set_lock(*mount, {.type = LockType::kShared}, nullptr)));
    ASSERT_EQ(file->unlock_description(*mount, nullptr).error, 0);
    ASSERT_EQ(mount->files.close_file(*mount, file).error, 0);
    ASSERT_EQ(mount->session.close_session(*mount).error, 0);
  }
  ASSERT_EQ(cluster->require_success(make_stat("/b/file")).attributes.block_count, 0);
  EXPECT_THAT(list_problems(), IsEmpty());
  restore_after_write("contents");
  ASSERT_EQ(require_value(data.find_object(find_object_name(data, inode_number)))->size, 8);
  EXPECT_THAT(list_problems(), ElementsAre(ProblemKind::kMismatchedObject));
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  EXPECT_GT(cluster->require_success(make_stat("/b/file")).attributes.block_count, 0);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ObjectCheckTest, SettlesMtimeOfFileThatWasOverwrittenAfterTheBackup) {
  const auto fetch_mtime_ns = [&] {
    return cluster->require_success(make_stat("/b/file")).attributes.mtime_ns;
  };
  write_file("/b/file", "old");
  const Nanoseconds mtime_ns = fetch_mtime_ns();
  restore_after_write("new");
  const std::filesystem::path path = data.find_object_path(find_object_name(data, inode_number));
  std::filesystem::last_write_time(
      path, std::filesystem::last_write_time(path) + std::chrono::seconds(1));
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  EXPECT_KNOWN_BUG(EXPECT_NE(fetch_mtime_ns(), mtime_ns));
}

TEST_F(ObjectCheckTest, AttachesEmptyObjectSoThatItIsReclaimed) {
  require_value(data.create_object({inode_number}, 0));
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  cluster->require_success(make_unlink("/b/file"));
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ObjectCheckTest, RefusesTheDataDirectoryOfAnotherCluster) {
  write_file("/b/file", "contents");
  data = fuse::DataDirectory(directory.get_path(), /*cluster_id=*/1);
  require_value(data.create_object({inode_number}, 3));
  for (const bool settles_sizes : {false, true}) {
    EXPECT_THAT([&] { check_objects(settles_sizes); },
                testing::ThrowsMessage<std::runtime_error>(
                    HasSubstr("is not this cluster's data directory")));
  }
  EXPECT_EQ(fetch_size(), 8);
}

TEST_F(ObjectCheckTest, ReportsSealedFileThatItCannotSettle) {
  write_file("/b/file", "old");
  seal_tree(*client, {}, "/b");
  restore_after_write("contents");
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), ElementsAre(ProblemKind::kMismatchedObject));
  unseal_tree(*client, {}, "/b");
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  EXPECT_EQ(fetch_size(), 8);
}

TEST_F(ObjectCheckTest, ReportsMissingObjectOfFileInTheTrashUntilItIsPurged) {
  write_file("/b/file", "contents");
  move_file_to_trash();
  EXPECT_THAT(list_problems(), IsEmpty());
  ASSERT_EQ(data.remove_object(find_object_name(data, inode_number)).error, 0);
  EXPECT_THAT(list_problems(), ElementsAre(ProblemKind::kMissingObject));
  purge_trash({*client, {}}, "/b");
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ObjectCheckTest, SettlesFileInTheTrash) {
  write_file("/b/file", "old");
  move_file_to_trash();
  std::filesystem::resize_file(data.find_object_path(find_object_name(data, inode_number)), 8);
  EXPECT_THAT(list_problems(), ElementsAre(ProblemKind::kMismatchedObject));
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  EXPECT_THAT(list_problems(), IsEmpty());
}

}  // namespace
}  // namespace canopy::simulation
