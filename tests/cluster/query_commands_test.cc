// The filters and formats of `canopy fs find` and `canopy fs du`, against real servers.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

using nlohmann::json;
using testing::EndsWith;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

std::vector<std::string> split_records(const std::string& output, char terminator = '\n') {
  return absl::StrSplit(output, terminator, absl::SkipEmpty());
}

class QueryCommandsTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster(3, {"--balancer", "off"});
    check_canopy({"fs", "mkdir", "/a", "/a/b"});
    check_canopy({"subtree", "move", "/a/b", "--to", "1"});
  }
};

TEST_F(QueryCommandsTest, FiltersSumsAndRemoves) {
  check_canopy({"fs", "create", "/a/b/x.bam", "/a/b/y.bam", "/a/z"});
  check_canopy({"fs", "truncate", "-s", "2048", "/a/b/x.bam"});
  check_canopy({"fs", "ln", "/a/b/x.bam", "/a/link"});
  const std::string uid = std::to_string(geteuid());
  EXPECT_THAT(split_records(check_canopy({"fs", "find", "/", "--larger-than", "1K", "--uid", uid,
                                          "--type", "f", "--changed-since", "2020-01-01"})),
              UnorderedElementsAre("/a/b/x.bam", "/a/link"));
  EXPECT_EQ(check_canopy({"fs", "find", "/", "--older-than", "1d", "--json"}), "[]\n");
  EXPECT_EQ(check_canopy({"fs", "find", "/a/link", "--long"}),
            check_canopy({"fs", "ls", "-l", "/a/link"}));
  EXPECT_EQ(json::parse(check_canopy({"fs", "find", "/a", "--name", "b", "--long", "--json"})),
            json::array({json::parse(check_canopy({"fs", "stat", "--json", "/a/b"}))}));
  EXPECT_EQ(json::parse(check_canopy({"fs", "du", "/a", "--by", "user", "--json"})).at("rows"),
            json::array({{{"uid", geteuid()}, {"files", 4}, {"directories", 1}, {"bytes", 2048}}}));
  EXPECT_THAT(split_records(check_canopy({"fs", "du", "/a", "--by", "directory"})),
              testing::ElementsAre(HasSubstr("BYTES"), testing::MatchesRegex(" +2048 +3 +1  /a"),
                                   EndsWith("  /a/b"), HasSubstr("/a: 4 files")));
  EXPECT_THAT(check_canopy({"fs", "du", "/a", "--by", "age"}), HasSubstr("  0d-1d\n"));

  check_canopy({"trash", "enable", "/a"});
  EXPECT_THAT(split_records(check_canopy({"fs", "find", "/a", "--name", "*.bam", "--delete"})),
              UnorderedElementsAre("/a/b/x.bam", "/a/b/y.bam"));
  EXPECT_EQ(split_records(check_canopy({"trash", "list", "/a"})).size(), 2);
}

TEST_F(QueryCommandsTest, NamesStayData) {
  const std::string directory = "/a/d\n\xff\"%";
  check_canopy({"fs", "mkdir", directory});
  check_canopy({"fs", "create", directory + "/f"});
  const auto find_file = [&](Arguments options) {
    options.insert(options.begin(), {"fs", "find", "/a", "--type", "f"});
    return check_canopy(options);
  };
  const std::string escaped = "/a/d%0A%FF\"%25";
  EXPECT_EQ(find_file({}), escaped + "/f\n");
  EXPECT_THAT(find_file({"--long"}), EndsWith("Z " + escaped + "/f\n"));
  EXPECT_EQ(find_file({"--print0"}), directory + "/f" + '\0');
  EXPECT_EQ(json::parse(find_file({"--json"})).at(0).at("path_hex"), "2f612f640aff22252f66");
  EXPECT_THAT(check_canopy({"fs", "du", "/a", "--by", "directory"}), HasSubstr(escaped + "\n"));
  EXPECT_THAT(check_canopy({"fs", "du", "/a", "--by", "directory", "--json"}),
              HasSubstr(R"("path_hex":"2f612f640aff2225")"));
}

TEST_F(QueryCommandsTest, BadValueRemovesNothing) {
  for (const auto& [option, value, cause] :
       std::vector<std::array<const char*, 3>>{{"--older-than", "30", "units"},
                                               {"--older-than", "", "empty"},
                                               {"--larger-than", "1.5G", "whole bytes"},
                                               {"--changed-since", "2027-02-30", "does not exist"},
                                               {"--name", "[a", "without"},
                                               {"--name", "", "empty"},
                                               {"--type", "file", "expected f"},
                                               {"--uid", "root", "decimal id"}}) {
    EXPECT_THAT(run_canopy({"fs", "find", "/a", "--delete", option, value}), fails_with(2, cause));
  }
  EXPECT_THAT(run_canopy({"fs", "find", "/a", "--delete", "--type", "f", "--type", "d"}),
              fails_with(2, "--type"));
  EXPECT_EQ(check_canopy({"fs", "ls", "/a"}), "b\n");
}

TEST_F(QueryCommandsTest, ComparesMeasuresAndChecksSnapshots) {
  check_canopy({"fs", "create", "/a/b/gone", "/a/b/f"});
  check_canopy({"fs", "ln", "-s", "/a", "/link"});
  ASSERT_TRUE(wait_until([&] { return run_canopy({"snapshot", "create", "one"}).exit_code == 0; }));
  check_canopy({"fs", "rm", "/a/b/gone"});
  check_canopy({"fs", "mv", "/a/b/f", "/a/g\n\t"});
  check_canopy({"fs", "chmod", "700", "/"});
  ASSERT_TRUE(wait_until([&] { return run_canopy({"snapshot", "create", "two"}).exit_code == 0; }));
  EXPECT_EQ(
      check_canopy({"snapshot", "diff", "one", "two"}),
      "modified\tdirectory\t/\nremoved\tfile\t/a/b/gone\nrenamed\tfile\t/a/b/f\t/a/g%0A%09\n");
  EXPECT_EQ(
      json::parse(check_canopy({"snapshot", "diff", "two", "one", "/a/b/f", "--json"})),
      (json{
          {"change", "renamed"}, {"type", "file"}, {"path", "/a/b/f"}, {"old_path", "/a/g\n\t"}}));
  EXPECT_EQ(check_canopy({"snapshot", "diff", "one", "one", "/a/b"}), "");
  EXPECT_THAT(run_canopy({"snapshot", "diff", "one", "three"}), fails_with(1, "does not exist"));
  EXPECT_THAT(run_canopy({"snapshot", "diff", "one", "two", "/link/b"}), fails_with(1, "symlink"));
  EXPECT_THAT(check_canopy({"snapshot", "list", "--retained"}),
              testing::ContainsRegex("Z +3 +[0-9]+ +[0-9]+ one\n.*Z +0 +0 +0 two\n"));
  EXPECT_THAT(check_canopy({"fsck"}), HasSubstr("snapshots checked: 2\nclean"));
  EXPECT_THAT(run_canopy({"backup", "create", get_scratch().get_path() / "backup"}).errors,
              HasSubstr("does not contain the cluster's snapshots (2)"));
}

TEST_F(QueryCommandsTest, DiffSelectsChangesInRenamedDirectoryByBothPaths) {
  check_canopy({"fs", "mkdir", "/a/b/inner", "/published", "/private"});
  check_canopy(
      {"fs", "create", "/a/b/inner/removed", "/a/b/withdrawn", "/a/b/modified", "/a/other"});
  ASSERT_TRUE(wait_until([&] { return run_canopy({"snapshot", "create", "one"}).exit_code == 0; }));
  check_canopy({"fs", "mv", "/a/b", "/published/b"});
  check_canopy({"fs", "rm", "/published/b/inner/removed"});
  check_canopy({"fs", "mv", "/published/b/withdrawn", "/private/withdrawn"});
  check_canopy({"fs", "chmod", "600", "/published/b/modified"});
  check_canopy({"fs", "create", "/published/b/inner/created"});
  ASSERT_TRUE(wait_until([&] { return run_canopy({"snapshot", "create", "two"}).exit_code == 0; }));
  const std::string all_changes = check_canopy({"snapshot", "diff", "one", "two"});
  EXPECT_EQ(std::ranges::count(all_changes, '\n'), 5);
  for (const char* path : {"/a", "/a/b", "/published", "/published/b"})
    EXPECT_EQ(check_canopy({"snapshot", "diff", "one", "two", path}), all_changes) << path;
  for (const char* path : {"/a/b/inner", "/published/b/inner"}) {
    EXPECT_EQ(check_canopy({"snapshot", "diff", "one", "two", path}),
              "removed\tfile\t/a/b/inner/removed\nrenamed\tdirectory\t/a/b\t/published/b\n"
              "created\tfile\t/published/b/inner/created\n");
  }
  EXPECT_EQ(check_canopy({"snapshot", "diff", "one", "two", "/private"}),
            "renamed\tfile\t/a/b/withdrawn\t/private/withdrawn\n");
  EXPECT_EQ(check_canopy({"snapshot", "diff", "one", "two", "/a/other"}), "");
}

TEST_F(QueryCommandsTest, ScheduleIntervalIsDecimal) {
  EXPECT_THAT(check_canopy({"snapshot", "schedule", "--every", "030m", "--keep", "3"}),
              HasSubstr("every 1800 s"));
  EXPECT_THAT(check_canopy({"snapshot", "schedule", "--every", "08h", "--keep", "3"}),
              HasSubstr("every 28800 s"));
}

using MountQueryTest = MountTest;

TEST_F(MountQueryTest, RefusesPathOnMountOfRestoredCopy) {
  // The second path has the same spelling on its mount and in the cluster.
  const std::filesystem::path scratch = get_scratch().get_path();
  const std::filesystem::path identical = scratch / "identical";
  check_canopy({"fs", "mkdir", "-p", "/p", identical});
  check_canopy({"fs", "create", "/p/f", identical / "f"});
  add_mount("identical", {"--subtree", identical});
  check_canopy({"backup", "create", scratch / "backup"});
  check_canopy({"cluster", "up", scratch / "copy", "--servers", "3"});
  const absl::Cleanup stop_copy = [&] { run_canopy({"cluster", "down", scratch / "copy"}); };
  const std::string configuration = scratch / "copy/client.toml";
  check_canopy({"backup", "restore", scratch / "backup", "--config", configuration});
  for (const std::filesystem::path& path : {first / "p", identical}) {
    EXPECT_THAT(run_canopy({"fs", "find", path, "--delete", "--config", configuration}),
                fails_with(1, "another cluster"));
  }
  EXPECT_THAT(run_canopy({"fs", "du", first / "p", "--config", configuration}),
              fails_with(1, "another cluster"));
  for (const std::string& path : {std::string("/p"), identical.native()})
    EXPECT_EQ(check_canopy({"fs", "ls", path, "--config", configuration}), "f\n");
  EXPECT_EQ(check_canopy({"fs", "find", identical, "--delete"}), (identical / "f\n").native());
}

TEST_F(MountQueryTest, TranslatesPathsOnMounts) {
  run_script(first, "mkdir -p p/q && touch p/q/f");
  const std::filesystem::path subtree = add_mount("sub tree", {"--subtree", "/p"});
  EXPECT_EQ(check_canopy({"fs", "find", subtree / "q"}), "/p/q\n/p/q/f\n");
  EXPECT_THAT(check_canopy({"fs", "du", first / "p"}), HasSubstr("/p: 2 files"));
  EXPECT_THAT(run_canopy({"fs", "stat", subtree / "q"}), fails_with(1, "in the cluster: /p/q"));
  for (const char* command : {"seal", "unseal", "sealed", "owner", "spread", "pin", "unpin"}) {
    EXPECT_THAT(run_canopy({"subtree", command, subtree / "q"}),
                fails_with(1, "in the cluster: /p/q"))
        << command;
  }

  // The mount follows the rename, and its former path now names another tree.
  check_canopy({"fs", "mv", "/p", "/renamed"});
  check_canopy({"fs", "mkdir", "-p", "/p/q/other"});
  EXPECT_THAT(run_canopy({"fs", "find", subtree / "q", "--delete"}), fails_with(1, "is not /p/q"));
  check_canopy({"fs", "mkdir", "-p", first / "p"});
  EXPECT_THAT(run_canopy({"fs", "find", first / "p", "--delete"}), fails_with(2, "both"));
  const std::filesystem::path symlink = get_scratch().get_path() / "symlink";
  std::filesystem::create_directory_symlink(first / "p", symlink);
  check_canopy({"fs", "mkdir", "-p", symlink / "q"});
  for (const std::filesystem::path& path : {symlink, symlink / "q"})
    EXPECT_THAT(run_canopy({"fs", "find", path, "--delete"}), fails_with(2, "both"));
  EXPECT_EQ(check_canopy({"fs", "ls", "/p/q"}), "other\n");
}

TEST_F(MountQueryTest, DiffListsWriteOfCrashedMount) {
  // On a loaded machine, the command may fail instead of delaying replies.
  const auto take_snapshot = [&](const char* name) {
    return wait_until([&] { return run_canopy({"snapshot", "create", name}).exit_code == 0; });
  };
  const std::filesystem::path writer = add_mount("writer", {"--session-timeout", "2"});
  {
    const FileDescriptor file(
        open((writer / "log").c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644));
    write_text(file, "one");
    ASSERT_TRUE(take_snapshot("one"));
    write_text(file, "two");
    signal_mount(writer, SIGKILL);
  }
  ASSERT_TRUE(take_snapshot("two"));
  EXPECT_EQ(check_canopy({"snapshot", "diff", "one", "two"}), "modified\tfile\t/log\n");
}

TEST_F(MountQueryTest, KeepsOldFileThatIsBeingWritten) {
  run_script(first, "echo old > log && touch -d 2001-01-01 log");
  const FileDescriptor file(open((second / "log").c_str(), O_WRONLY | O_CLOEXEC));
  write_text(file, "new");
  EXPECT_EQ(check_canopy({"fs", "find", "/", "--older-than", "30d", "--delete"}), "");
}

}  // namespace
}  // namespace canopy
