// A cluster with a second data directory.
#include <absl/cleanup/cleanup.h>
#include <sys/mount.h>
#include <sys/statvfs.h>

#include <csignal>

#include "cluster/mount_fixture.h"
#include "io/certificates.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class MountDataDirectoriesTest : public MountTest {
 protected:
  void SetUp() override {
    common_options = {"--session-timeout", "2"};
    MountTest::SetUp();
    fs::create_directory(added);
  }

  CommandResult run_with_directory(Arguments arguments) const {
    arguments.insert(arguments.end(), {"--data-directory", get_data_directory()});
    return run_canopy(arguments);
  }
  void check_with_directory(const Arguments& arguments) const {
    const CommandResult result = run_with_directory(arguments);
    EXPECT_EQ(result.exit_code, 0) << result;
  }
  void add_directory() const { check_with_directory({"data-directory", "add", added}); }
  // The paths of the objects of `file` below `directory`, one per line.
  static std::string find_objects(const fs::path& directory, const fs::path& file) {
    return run_script(directory, fmt::format("find . -ignore_readdir_race -type f -path '*/{}.*'",
                                             read_attributes(file).st_ino));
  }
  // Creates `name` with its name as contents, until its object is in `directory`.
  void create_file_in(const fs::path& directory, const std::string& name,
                      bool uses_library = false) const {
    ASSERT_TRUE(wait_until([&] {
      fs::remove(first / name);
      if (uses_library) check_canopy({"fs", "create", "/" + name});
      write_text(first / name, name);
      return !find_objects(directory, first / name).empty();
    }));
  }
  void remount() {
    first = add_mount("first");
    second = add_mount("second");
  }
  void unmount() {
    remove_mount(first);
    remove_mount(second);
  }

  const fs::path added = get_scratch().get_path() / "added";
};

TEST_F(MountDataDirectoriesTest, RunningMountsSpreadNewFilesAndReclaimThem) {
  write_text(first / "old", "old");
  add_directory();
  add_directory();
  create_file_in(added, "mounted");
  create_file_in(added, "library", /*uses_library=*/true);
  create_file_in(get_data_directory(), "first");
  EXPECT_EQ(run_script(second, "echo + >>mounted; cat old library first mounted"),
            "oldlibraryfirstmounted+\n");
  check_with_directory({"fsck"});
  const std::string listing = run_with_directory({"data-directory", "list"}).output;
  EXPECT_EQ(std::ranges::count(listing, '\n'), 2) << listing;
  EXPECT_THAT(listing, HasSubstr(added.native()));

  const std::string object = find_objects(added, first / "mounted");
  run_script(added, "mv " + object.substr(0, object.size() - 1) + " $(echo canopy-*)/moved");
  EXPECT_THAT(run_with_directory({"fsck"}).output, HasSubstr("missing_object: /mounted"));
  run_script(added, "mv canopy-*/moved " + object);
  run_script(second, "rm *");
  EXPECT_TRUE(wait_until([&] {
    return count_objects() == 0 && run_script(added, "find . -ignore_readdir_race -type f").empty();
  }));
}

TEST_F(MountDataDirectoriesTest, TakeoverCopiesWithinTheDirectory) {
  add_directory();
  create_file_in(added, "file");
  const fs::path crashed = add_mount("crashed");
  const FileDescriptor file = open_file(crashed / "file", O_WRONLY | O_APPEND);
  write_text(file, "1");
  signal_mount(crashed, SIGKILL);
  write_text(open_file(second / "file", O_WRONLY | O_APPEND), "2");
  EXPECT_EQ(read_small_file(first / "file"), "file12");
  EXPECT_THAT(find_objects(added, first / "file"), HasSubstr(".generations/"));
  EXPECT_TRUE(wait_until(
      [&] { return std::ranges::count(find_objects(added, first / "file"), '\n') == 1; }));
}

// As on a host that has not mounted that storage.
TEST_F(MountDataDirectoriesTest, UnavailableDirectoryFailsOnlyItsFiles) {
  add_directory();
  create_file_in(added, "file");
  create_file_in(added, "removed");
  const std::string object = find_objects(added, first / "removed");
  const FileDescriptor unsettled = open_file(first / "file", O_WRONLY | O_APPEND);
  write_text(unsettled, "+");
  signal_mount(first, SIGKILL);
  remove_mount(second);
  const fs::path hidden = get_scratch().get_path() / "hidden";
  fs::rename(added, hidden);
  fs::create_directory(added);
  second = add_mount("second");

  EXPECT_THAT(Subprocess({"cat", second / "removed"}).wait_for_exit(),
              fails_with(1, "Input/output error"));
  EXPECT_THAT(Subprocess({"truncate", "-s0", second / "removed"}).wait_for_exit(),
              fails_with(1, "Input/output error"));
  EXPECT_THAT(run_with_directory({"fsck", "--settle"}), fails_with(1, added.native()));
  EXPECT_THAT(run_with_directory({"data-directory", "list"}), fails_with(1, "cannot use"));
  run_script(second, "rm removed; for n in {1..20}; do echo $n >$n; done; rm {1..20}");
  ASSERT_TRUE(wait_until([&] { return count_objects() == 0; }));
  EXPECT_TRUE(fs::is_empty(added));

  fs::rename(hidden, added);
  EXPECT_EQ(read_small_file(second / "file"), "file+");
  EXPECT_TRUE(wait_until([&] { return !fs::exists(added / object.substr(0, object.size() - 1)); }));
}

TEST_F(MountDataDirectoriesTest, ImportSpreadsFilesAndRestoreFindsThemAtAnotherPath) {
  add_directory();
  const fs::path scratch = get_scratch().get_path();
  run_script(scratch, "for n in {1..64}; do mkdir -p source/$n; echo $n >source/$n/file; done");
  check_with_directory({"import", scratch / "source", "/imported"});
  EXPECT_THAT(count_objects(), testing::AllOf(testing::Gt(0), testing::Lt(64)));
  create_file_in(added, "file");
  check_canopy({"backup", "create", scratch / "backup"});
  write_text(first / "file", "after the backup");
  unmount();

  stop_cluster();
  fs::remove_all(get_cluster_directory());
  start_cluster(3);
  check_canopy({"backup", "restore", scratch / "backup"});
  run_script(scratch,
             fmt::format("mv data/canopy-* data/{0}; mkdir copy; cp -a added/canopy-* copy/{0}",
                         fmt::format("canopy-{:016x}",
                                     read_cluster_id(get_cluster_directory() / "keys/ca.crt"))));
  EXPECT_THAT(run_with_directory({"fsck"}), fails_with(1, added.native()));
  check_with_directory({"data-directory", "add", scratch / "copy"});
  check_with_directory({"fsck", "--settle"});
  check_with_directory({"fsck"});
  remount();
  EXPECT_EQ(run_script(scratch, "diff -r source second/imported; cat first/file"),
            "after the backup");
}

TEST_F(MountDataDirectoriesTest, RefusesCopiesAndRecoversALostRecord) {
  add_directory();
  create_file_in(added, "file");
  const fs::path scratch = get_scratch().get_path();
  run_script(scratch, "cp -a added copy");
  EXPECT_THAT(run_with_directory({"data-directory", "add", scratch / "copy"}),
              fails_with(3, "is a copy of"));
  EXPECT_THAT(run_with_directory({"data-directory", "add", get_data_directory()}),
              fails_with(3, "the first data directory"));
  EXPECT_THAT(Subprocess({CANOPY_PROGRAM, "--config", get_client_configuration(), "mount",
                          scratch / "copy", "--data-directory", added})
                  .wait_for_exit(),
              fails_with(3, "is not this cluster's data directory"));
  unmount();
  run_script(scratch, "rm data/canopy-*/directory.*");
  remount();
  EXPECT_THAT(Subprocess({"cat", first / "file"}).wait_for_exit(),
              fails_with(1, "Input/output error"));
  EXPECT_THAT(run_with_directory({"fsck"}), fails_with(3, "repeat `canopy data-directory add`"));
  add_directory();
  EXPECT_EQ(read_small_file(first / "file"), "file");
}

TEST_F(MountDataDirectoriesTest, RefusesASecondDirectoryAtARecordedPath) {
  const fs::path scratch = get_scratch().get_path();
  run_script(scratch, "mkdir other hidden; ln -s added link");
  add_directory();
  check_with_directory({"data-directory", "add", scratch / "other"});
  run_script(scratch, "mv added/canopy-* hidden");  // As if its storage were not mounted.
  for (const fs::path& path : {added, scratch / "link"}) {
    EXPECT_THAT(run_with_directory({"data-directory", "add", path}),
                fails_with(3, "mount its storage"));
  }
  ASSERT_TRUE(fs::is_empty(added));

  run_script(scratch, "mv other/canopy-* added");
  EXPECT_THAT(run_with_directory({"data-directory", "add", added}),
              fails_with(3, "mount its storage"));
  check_with_directory({"data-directory", "add", scratch / "hidden"});
  add_directory();
  check_with_directory({"data-directory", "list"});
}

TEST_F(MountDataDirectoriesTest, CheckOfACopyNamesTheDirectoriesThatItReads) {
  add_directory();
  create_file_in(added, "file");
  // The objects of the removed attempts would be surplus in the copy.
  ASSERT_TRUE(wait_until([&] { return count_objects() == 0; }));
  const fs::path scratch = get_scratch().get_path();
  run_script(scratch, "cp -a data copy; cp -a added added-copy; rm -r added-copy/canopy-*/g*");
  const Arguments command{"fsck", "--data-directory", scratch / "copy"};
  EXPECT_THAT(check_canopy(command), HasSubstr("checked: " + added.native() + "\n"));
  run_script(scratch, "ln -sfT $PWD/added-copy copy/canopy-*/directory.*");
  EXPECT_THAT(run_canopy(command).output, HasSubstr("missing_object: /file"));
}

TEST_F(MountDataDirectoriesTest, ResumedImportLeavesAFullDirectory) {
  if (mount("tmpfs", added.c_str(), "tmpfs", 0, "size=256k") != 0)
    GTEST_SKIP() << "needs CAP_SYS_ADMIN";
  const absl::Cleanup unmount_storage = [&] { umount2(added.c_str(), MNT_DETACH); };
  add_directory();
  const fs::path scratch = get_scratch().get_path();
  run_script(scratch, R"(for n in {1..64}; do
    mkdir -p source/$n; head -c 128k /dev/urandom >source/$n/file; ln source/$n/file source/$n/link
  done)");
  const Arguments command{"import", scratch / "source", "/imported"};
  ASSERT_THAT(run_with_directory(command), fails_with(1, "No space left on device"));
  run_script(added, "cat /dev/zero >filler || true");
  check_with_directory(command);
  run_script(scratch, "diff -r source first/imported");
  EXPECT_EQ(read_attributes(first / "imported/64/file").st_nlink, 2);
}

TEST_F(MountDataDirectoriesTest, UnfinishedCopyGetsNoId) {
  write_text(first / "file", "contents");
  const fs::path scratch = get_scratch().get_path();
  const fs::path copy = scratch / "copy";
  run_script(scratch, "mkdir source; cp -a data copy; rm copy/canopy-*/id");
  for (Arguments command : std::vector<Arguments>{{"fsck"},
                                                  {"data-directory", "list"},
                                                  {"import", scratch / "source", "/imported"},
                                                  {"mount", added}}) {
    command.insert(command.end(), {"--data-directory", copy});
    EXPECT_THAT(run_canopy(command), fails_with(3, "unfinished copy")) << command[0];
  }
  EXPECT_THAT(run_with_directory({"data-directory", "add", copy}),
              fails_with(3, "unfinished copy"));
  EXPECT_EQ(run_script(copy, "find . -name id"), "");
}

// FUSE is a file system of an unknown type.
TEST_F(MountDataDirectoriesTest, CommandsRefuseTheStorageThatAMountRefuses) {
  remove_mount(second);
  const fs::path source = get_scratch().get_path() / "source";
  fs::create_directory(source);
  fs::create_directory(first / "added");
  check_with_directory({"data-directory", "add", first / "added", "--unknown-storage", "trust"});
  for (Arguments command : std::vector<Arguments>{
           {"data-directory", "list"}, {"fsck"}, {"import", source, "/imported"}}) {
    const CommandResult result = run_with_directory(command);
    EXPECT_EQ(result.exit_code, 1) << result;
    EXPECT_THAT(result.output + result.errors, HasSubstr("--unknown-storage trust"));
    command.insert(command.end(), {"--unknown-storage", "trust"});
    check_with_directory(command);
  }
  run_script(get_data_directory(), "rm canopy-*/directory.*");
}

// FUSE is a file system of an unknown type.
TEST_F(MountDataDirectoriesTest, RefusedStorageKeepsNoSubdirectory) {
  EXPECT_THAT(run_with_directory({"data-directory", "add", first}).errors,
              HasSubstr("--unknown-storage trust"));
  EXPECT_TRUE(fs::is_empty(first));
}

TEST_F(MountDataDirectoriesTest, OtherFileSystemAddsItsSpaceAdoptsAndIsAvoidedWhenFull) {
  if (mount("tmpfs", added.c_str(), "tmpfs", 0, "size=8m") != 0)
    GTEST_SKIP() << "needs CAP_SYS_ADMIN";
  const absl::Cleanup unmount_storage = [&] { umount2(added.c_str(), MNT_DETACH); };
  const uint64_t capacity = fs::space(first).capacity;
  add_directory();
  EXPECT_EQ(fs::space(add_mount("later")).capacity, capacity + (8 << 20));
  run_script(added, "mkdir source; echo adopted >source/file");
  check_with_directory({"import", "--adopt", added / "source", "/imported"});
  EXPECT_EQ(read_attributes(added / "source/file").st_nlink, 2);
  EXPECT_EQ(read_small_file(second / "imported/file"), "adopted\n");
  run_script(added, "cat /dev/zero >filler || true");
  run_script(add_mount("last"), "for n in {1..20}; do echo $n >$n; done");
  EXPECT_EQ(count_objects(), 20);
}

}  // namespace
}  // namespace canopy
