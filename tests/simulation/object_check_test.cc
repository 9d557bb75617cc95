// `fsck --data-directory` and `--settle`.
#include "client/trash.h"
#include "client/tree_sealer.h"
#include "simulation/recovery_fixture.h"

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

TEST_F(ObjectCheckTest, AttachesEmptyObjectSoThatItIsReclaimed) {
  require_value(data.create_object(inode_number, 0));
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  cluster->require_success(make_unlink("/b/file"));
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ObjectCheckTest, RefusesTheDataDirectoryOfAnotherCluster) {
  write_file("/b/file", "contents");
  data = fuse::DataDirectory(directory.get_path(), /*cluster_id=*/1);
  require_value(data.create_object(inode_number, 3));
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
  ASSERT_EQ(data.remove_object(inode_number).error, 0);
  EXPECT_THAT(list_problems(), ElementsAre(ProblemKind::kMissingObject));
  purge_trash({*client, {}}, "/b");
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ObjectCheckTest, SettlesFileInTheTrash) {
  write_file("/b/file", "old");
  move_file_to_trash();
  std::filesystem::resize_file(data.find_object_path(inode_number), 8);
  EXPECT_THAT(list_problems(), ElementsAre(ProblemKind::kMismatchedObject));
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  EXPECT_THAT(list_problems(), IsEmpty());
}

}  // namespace
}  // namespace canopy::simulation
