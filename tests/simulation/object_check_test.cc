// `fsck --data-directory` and `--settle`.
#include <fcntl.h>

#include "client/snapshots.h"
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

// The objects' recorded mtimes follow their birth times, which the simulated clock does not ensure.
class SettledMtimeTest : public ObjectCheckTest {
 protected:
  void SetUp() override {
    struct statx state {};
    ASSERT_EQ(statx(AT_FDCWD, data.get_path().c_str(), 0, STATX_BTIME, &state), 0);
    if ((state.stx_mask & STATX_BTIME) == 0) GTEST_SKIP() << "the storage has no birth times";
    settled_ns = std::max<Nanoseconds>(state.stx_btime.tv_sec * kSecond,
                                       fetch_attributes("/b/file").ctime_ns) +
                 86'400 * kSecond;
    record_object("/b/file");
  }

  Attributes fetch_attributes(const std::string& path) {
    return cluster->require_success(make_stat(path)).attributes;
  }
  void record_object(const std::string& path) {
    write_file(path, "old");
    const Response file = cluster->require_success(make_stat(path));
    cluster->require_success(make_mount_request(
        file.handle,
        SettleContents{file.attributes.content_version, ObjectState{3, 1, settled_ns}}));
    object_paths.push_back(data.find_object_path(fuse::get_object_name(file.attributes)));
  }
  // Restores a backup, and gives each object a later mtime.
  void restore_with_later_objects() {
    mtime_ns = fetch_attributes("/b/file").mtime_ns;
    create_backup(*client, backup_file);
    restore_into_new_cluster();
    for (const std::filesystem::path& path : object_paths) set_later_mtime(path);
  }
  void set_later_mtime(const std::filesystem::path& path) const {
    const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {settled_ns / kSecond + 2, 0}}};
    ASSERT_EQ(utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW), 0);
  }
  bool has_settled_mtime() {
    EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
    return fetch_attributes("/b/file").mtime_ns != mtime_ns;
  }

  Nanoseconds settled_ns = 0;
  Nanoseconds mtime_ns = 0;  // Of "/b/file" in the backup.
  std::vector<std::filesystem::path> object_paths;
};

TEST_F(SettledMtimeTest, TakesThatOfAnObjectThatWasOverwrittenAfterTheBackup) {
  restore_with_later_objects();
  EXPECT_TRUE(has_settled_mtime());
}

TEST_F(SettledMtimeTest, IgnoresADirectoryThatWasCopiedWithoutItsTimes) {
  restore_with_later_objects();
  set_later_mtime(data.get_path() / "id");
  EXPECT_FALSE(has_settled_mtime());
}

TEST_F(SettledMtimeTest, IgnoresAnObjectThatWasCopiedWithoutItsTimes) {
  const auto read_birth_time_ns = [](const std::filesystem::path& path) -> Nanoseconds {
    struct statx state {};
    EXPECT_EQ(statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &state), 0);
    return state.stx_btime.tv_sec * kSecond + state.stx_btime.tv_nsec;
  };
  const std::filesystem::path object = object_paths.front();
  const Nanoseconds later_ns = std::exchange(settled_ns, read_birth_time_ns(object));
  record_object("/b/file");
  const std::filesystem::path copy = directory.get_path() / "copy";
  do {
    std::filesystem::remove(copy);
    std::filesystem::copy_file(object, copy);
  } while (read_birth_time_ns(copy) <= settled_ns);
  std::filesystem::rename(copy, object);
  settled_ns = later_ns;
  restore_with_later_objects();
  EXPECT_FALSE(has_settled_mtime());
}

TEST_F(SettledMtimeTest, IgnoresACopyOntoAllObjects) {
  for (int index = 0; index < 5; ++index) {
    create_file(fmt::format("/b/{}", index));
    record_object(fmt::format("/b/{}", index));
  }
  restore_with_later_objects();
  EXPECT_FALSE(has_settled_mtime());
}

TEST_F(SettledMtimeTest, SealedFileKeepsTheRecoveryOpenUntilItIsSettled) {
  seal_tree(*client, {}, "/b");
  restore_with_later_objects();
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), ElementsAre(ProblemKind::kMismatchedObject));
  EXPECT_TRUE(fetch_snapshot_catalog(*client).recovery);
  unseal_tree(*client, {}, "/b");
  EXPECT_TRUE(has_settled_mtime());
  EXPECT_FALSE(fetch_snapshot_catalog(*client).recovery);
}

// In a copy, a later mtime can also be that of an earlier copy.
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
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {mtime_ns / kSecond + 2, 0}}};
  ASSERT_EQ(
      utimensat(AT_FDCWD, (data.get_path() / "id").c_str(), times.data(), AT_SYMLINK_NOFOLLOW), 0);
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  EXPECT_KNOWN_BUG(EXPECT_NE(fetch_mtime_ns(), mtime_ns));
}

TEST_F(ObjectCheckTest, SettlesFileThatChangedBetweenTheBackupAndItsFirstWrite) {
  create_file("/b/other");
  write_file("/b/other", "other");
  create_backup(*client, backup_file);
  cluster->require_success(make_chmod("/b/file", 0600));
  write_file("/b/file", "contents");
  restore_into_new_cluster();
  cluster->require_success(make_chmod("/b/file", 0640));
  EXPECT_THAT(list_problems(/*settles_sizes=*/true), IsEmpty());
  EXPECT_EQ(fetch_size(), 8);
}

TEST_F(ObjectCheckTest, FindsMissingObjectOfFileWhoseHandleExpiresDuringTheCheck) {
  class DelayedChecker : public fuse::ObjectChecker {
   public:
    using ObjectChecker::ObjectChecker;
    void finish_report(TreeChecker& tree, FsckReport& report) override {
      delay_check();
      ObjectChecker::finish_report(tree, report);
    }
    std::function<void()> delay_check;
  };
  write_file("/b/file", "contents");
  ASSERT_EQ(data.remove_object(find_object_name(data, inode_number)).error, 0);
  const Handle handle = cluster->require_success(make_stat("/b/file")).handle;
  DelayedChecker checker(*client, data, /*settles_sizes=*/false);
  checker.delay_check = [&] {
    cluster->require_success(make_rename("/b/file", "/b/renamed"));
    cluster->run_for(2 * NamespaceSettings().forwarding_retention_ns);
    ASSERT_EQ(client->execute_request({.location = {handle, {}}}).error, ESTALE);
  };
  EXPECT_THAT(run_fsck(*client, &checker).problems,
              ElementsAre(testing::Field(&FsckProblem::kind, ProblemKind::kMissingObject)));
}

TEST_F(ObjectCheckTest, SealedFileKeepsItsGeneration) {
  write_file("/b/file", "old");
  seal_tree(*client, {}, "/b");
  create_backup(*client, backup_file);
  unseal_tree(*client, {}, "/b");
  create_snapshot(*client, "old");
  write_file("/b/file", "new contents");
  restore_into_new_cluster();
  EXPECT_THAT(check_objects(/*settles_sizes=*/true).warnings, ElementsAre(HasSubstr("unseal")));
  const auto mount = start_mount();
  const auto file = require_value(mount->open_file(make_stat("/b/file")));
  std::string text(16, '\0');
  text.resize(require_value(file->read_bytes(*mount, text, 0)));
  EXPECT_EQ(text, "old");
  EXPECT_EQ(cluster->require_success(make_stat("/b/file")).attributes.object_generation, 0);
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
