// canopy import, checked through mounts.
#include <nlohmann/json.hpp>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr const char* kTreeScript = R"(
  mkdir -p a/b empty
  for index in $(seq 30); do mkdir d$index; seq $index > d$index/file; ln d$index/file a/$index; done
  seq 100000 > a/big; : > a/zero; echo text > $'a/b/odd \n\xff name'
  ln -s a/big symlink; mkfifo fifo; mknod device c 1 3
  truncate -s 8M hole sparse; echo middle | dd of=sparse bs=1M seek=4 conv=notrunc status=none
  chown -h 1001:2001 . a a/big symlink; chmod 2750 . a; chmod 6755 a/big
  setfattr -n user.sample -v 42 . a a/big; setfattr -h -n trusted.sample -v 43 symlink
  find . -exec touch -h -d '2001-02-03 04:05:06.123456789' {} +
  touch -d 2100-01-01 d1/file; touch -d 1960-01-01 d2/file)";

constexpr const char* kReportScript = R"(
  find . -type d -printf '%p %m %U %G %T@\n' -o -printf '%p %y %m %U %G %s %T@ %l\n' | sort
  find . -type f -exec sha256sum {} + | sort
  stat -c %t:%T device; find . -samefile a/7 | sort
  getfattr -h -d -m sample . a a/big symlink)";

class ImportCommandTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    fs::create_directory(source);
  }

  Arguments make_import(const Arguments& options = {}, const std::string& path = "/tree") const {
    Arguments arguments{"import", source, path, "--data-directory", get_data_directory()};
    arguments.insert(arguments.end(), options.begin(), options.end());
    return arguments;
  }

  void expect_clean_fsck() const {
    EXPECT_THAT(check_canopy({"fsck", "--data-directory", get_data_directory()}),
                Not(HasSubstr("is not an object")));
  }

  fs::path source = get_scratch().get_path() / "source";
};

TEST_F(ImportCommandTest, CopiesEveryKindOfFileAndLeavesTheSourceUnchanged) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can create the source tree";
  run_script(source, kTreeScript);
  const std::string time_script = "stat -c '%n %x %y %z %h' . a a/big sparse";
  const std::string source_times = run_script(source, time_script);
  const auto summary = nlohmann::json::parse(check_canopy(make_import({"--json"})));
  EXPECT_EQ(summary["entry_count"], 101);
  EXPECT_EQ(summary["copied_file_count"], 34);
  EXPECT_LT(summary["copied_bytes"], 4 << 20);
  EXPECT_EQ(run_script(source, time_script), source_times);
  EXPECT_EQ(run_script(first / "tree", "stat -c %x . a a/big"),
            run_script(source, "stat -c %x . a a/big"));

  // Opening for writing compares the inode with its object.
  run_script(first / "tree", "for file in a/big a/1 a/2 hole; do : >> $file; done");
  EXPECT_EQ(run_script(second / "tree", kReportScript), run_script(source, kReportScript));
  run_script(first / "tree", "echo new >> a/1; echo new >> a/zero");
  EXPECT_EQ(run_script(second / "tree", "cat d1/file a/zero"), "1\nnew\nnew\n");
  EXPECT_EQ(read_small_file(source / "a/1"), "1\n");
  expect_clean_fsck();
}

TEST_F(ImportCommandTest, AdoptedContentsOutliveTheSource) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can create the source tree";
  run_script(source, kTreeScript);
  const std::string expected = run_script(source, kReportScript);
  EXPECT_THAT(check_canopy(make_import({"--adopt"}, "/")), HasSubstr(" 0 files copied"));
  fs::remove_all(source);
  run_script(first, "for file in a/big a/1 a/2 hole; do : >> $file; done");
  EXPECT_EQ(run_script(second, kReportScript), expected);
  expect_clean_fsck();
}

TEST_F(ImportCommandTest, LinksNamesAcrossThreads) {
  run_script(source, "mkdir 0; touch 0/{1..2500}; for copy in 1 2 3; do cp -al 0 $copy; done");
  EXPECT_THAT(check_canopy(make_import({"--threads", "3"})), HasSubstr("imported: 10004 entries"));
  EXPECT_EQ(run_script(first / "tree", "find 0 -type f -links 4 | wc -l"), "2500\n");
  expect_clean_fsck();
}

TEST_F(ImportCommandTest, ImportsPathsAbovePathMaxAndRefusesInvalidArguments) {
  const std::string descent = "name=$(printf %0250d 0); for _ in $(seq 36); do ";
  run_script(source, descent + "mkdir $name; cd $name; done; echo text > file");
  check_canopy(make_import());
  run_script(source, "rm -r ./*");
  EXPECT_EQ(run_script(first / "tree", descent + "cd $name; done; cat file"), "text\n");

  EXPECT_THAT(run_canopy(make_import()), fails_with(1, "ENOTEMPTY"));
  EXPECT_THAT(run_canopy(make_import({}, "/missing/tree")), fails_with(1, "ENOENT"));
  EXPECT_THAT(run_canopy(make_import({}, "relative")), fails_with(2, "does not start with"));
  EXPECT_THAT(run_canopy({"import", source, "/other", "--data-directory", source}),
              fails_with(3, "is not this cluster's data directory"));
  source = first / "tree";
  EXPECT_THAT(run_canopy(make_import({"--adopt"}, "/other")), fails_with(1, "one file system"));
}

TEST_F(ImportCommandTest, ReportsMountPointsAndOmitsTheDataDirectory) {
  source = get_data_directory();
  write_text(source / "file", "text");
  add_mount("data/mounted");
  EXPECT_THAT(run_canopy(make_import()), fails_with(1, "mounted: a mount point is left empty"));
  EXPECT_EQ(read_attributes(first / "tree").st_mode, S_IFDIR | 0700);
  EXPECT_THAT(check_canopy(make_import({"--ignore-errors"})),
              HasSubstr("imported: 2 entries (2 from earlier runs), 0 files copied"));
  EXPECT_EQ(run_script(first / "tree", "find * | sort; cat file"), "file\nmounted\ntext");
}

TEST_F(ImportCommandTest, OmitsTheDestinationFromASourceInTheSameCluster) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can read the unfinished destination";
  write_text(first / "file", "text");
  source = first;
  check_canopy(make_import());
  EXPECT_EQ(run_script(first / "tree", "find *; cat file"), "file\ntext");
}

}  // namespace
}  // namespace canopy
