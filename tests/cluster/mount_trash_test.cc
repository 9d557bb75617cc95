// Undelete through the command line and through mounts.
#include <nlohmann/json.hpp>

#include "cluster/mount_fixture.h"
#include "io/files.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

using MountTrashTest = MountTest;

TEST_F(MountTrashTest, RestoresRemovedTreeWithContents) {
  fs::create_directories(first / "project/results/run");
  write_text(first / "project/results/run/table", "rows");
  fs::create_symlink("run/table", first / "project/results/latest");
  EXPECT_EQ(check_canopy({"trash", "enable", "/project", "--days", "3"}),
            "/project: removed files are kept for 3 days\n");
  // The descriptor keeps the kernel's inode of the removed directory.
  const FileDescriptor directory(open((first / "project/results/run").c_str(), O_RDONLY));
  fs::remove_all(first / "project/results");
  EXPECT_THAT(check_canopy({"trash", "list", "/project"}),
              testing::HasSubstr(" 4 /project/results/run/table\n"));
  EXPECT_EQ(check_canopy({"trash", "list", "/project", "--older-than", "1d"}), "");
  check_canopy({"fsck", "--data-directory", get_data_directory()});

  EXPECT_EQ(check_canopy({"trash", "restore", "/project/results", "--within", "1d"}),
            "restored: 4, skipped because the name exists: 0\n");
  for (const fs::path& mount : {first, second}) {
    EXPECT_EQ(read_small_file(mount / "project/results/latest"), "rows");
    write_text(mount / "project/results/run/new", "new");
    EXPECT_EQ(std::distance(fs::directory_iterator(mount / "project/results/run"), {}), 2);
  }
}

TEST_F(MountTrashTest, RestoresAndPurgesReplacedFiles) {
  fs::create_directory(first / "project");
  fs::create_directory(first / "outside");
  check_canopy({"trash", "enable", "/project"});
  EXPECT_EQ(get_errno(rename((first / "outside").c_str(), (first / "project/in").c_str())), 0);
  EXPECT_EQ(get_errno(rename((first / "project/in").c_str(), (first / "outside").c_str())), 0);
  for (const char* text : {"one", "two", "three"}) {
    write_text(first / "outside/new", text);
    fs::rename(first / "outside/new", first / "project/file");
  }
  EXPECT_THAT(run_canopy({"trash", "restore", "/project/file"}), fails_with(1, "--to"));
  EXPECT_THAT(run_canopy({"trash", "list", "/project", "--id", "1"}), fails_with(2, "16 hex"));
  const std::string lines = check_canopy({"trash", "list", "/project/file", "--json"});
  const std::string id = nlohmann::json::parse(lines.substr(0, lines.find('\n'))).at("id");
  check_canopy({"trash", "restore", "/project/file", "--id", id, "--to", "/project/old"});
  EXPECT_EQ(read_small_file(first / "project/old"), "one");

  EXPECT_EQ(check_canopy({"trash", "disable", "/project"}),
            "/project: removed files are not kept\n");
  fs::remove(first / "project/old");
  EXPECT_EQ(check_canopy({"trash", "purge", "/project"}), "purged: 1\n");
}

}  // namespace
}  // namespace canopy
