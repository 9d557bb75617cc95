// `canopy fs` against real servers.
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cluster/cluster_fixture.h"

namespace canopy {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class FsCommandsTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster(3, {"--balancer", "off"});
    check_canopy({"fs", "mkdir", "/a", "/b"});
    check_canopy({"subtree", "move", "/b", "--to", "1"});
  }

  json stat_path(const std::string& path) {
    return json::parse(check_canopy({"fs", "stat", "--json", path}));
  }
  std::vector<std::string> find_paths(const std::string& path) {
    return absl::StrSplit(check_canopy({"fs", "find", path, "--tsv"}), '\n', absl::SkipEmpty());
  }
};

TEST_F(FsCommandsTest, BuildsListsAndRemovesTree) {
  check_canopy({"fs", "mkdir", "-p", "/a/x//y/", "/a"});
  check_canopy({"fs", "create", "/a/x/y/file", "/a/kept"});
  check_canopy({"fs", "mv", "/a/x", "/b/x"});
  check_canopy({"fs", "ln", "/a/kept", "/b/hard"});
  check_canopy({"fs", "ln", "-s", "../a", "/b/soft"});
  EXPECT_EQ(check_canopy({"fs", "readlink", "/b/soft"}), "../a\n");
  EXPECT_EQ(check_canopy({"fs", "ls", "/b", "/b/soft"}), "/b:\nhard\nsoft\nx\n/b/soft:\nkept\n");
  EXPECT_THAT(check_canopy({"fs", "ls", "-l", "/b"}), testing::StartsWith("-rw-r--r--   2 "));
  EXPECT_THAT(find_paths("//b/"),
              testing::UnorderedElementsAre("d\t/b", "f\t/b/hard", "l\t/b/soft", "d\t/b/x",
                                            "d\t/b/x/y", "f\t/b/x/y/file"));
  check_canopy({"fs", "rm", "-rf", "/b", "/absent"});
  EXPECT_THAT(find_paths("/"), testing::ElementsAre("d\t/a", "f\t/a/kept"));
  check_canopy({"fs", "rm", "/a/kept"});
  check_canopy({"fs", "rmdir", "/a"});
  EXPECT_THAT(check_canopy({"fsck"}), HasSubstr("clean: 0 paths"));
}

TEST_F(FsCommandsTest, CountsFilesAndBytes) {
  check_canopy({"fs", "create", "/a/file", "/b/empty"});
  check_canopy({"fs", "truncate", "-s", "1000", "/a/file"});
  check_canopy({"fs", "ln", "/a/file", "/b/link"});
  EXPECT_EQ(check_canopy({"fs", "du", "/"}), "/: 4 files (2 of them directories), 1000 bytes\n");
  EXPECT_EQ(json::parse(check_canopy({"fs", "du", "--json", "/b/link"})),
            (json{{"files", 1}, {"directories", 0}, {"bytes", 1000}, {"path", "/b/link"}}));
  EXPECT_THAT(run_canopy({"fs", "du", "/absent"}), fails_with(1, "ENOENT"));
}

TEST_F(FsCommandsTest, ProcessesDependentPathsInOrder) {
  check_canopy({"fs", "mkdir", "/a/x", "/a/y", "/a/y/1", "/a/y/2", "/a/y/2/z"});
  check_canopy({"fs", "rmdir", "/a/y/2/z", "/a/y/1", "/a/y/2", "/a/y/", "/a/x"});
  EXPECT_THAT(find_paths("/a"), testing::ElementsAre("d\t/a"));
}

TEST_F(FsCommandsTest, SortsFindsAndRemovesADirectoryOfManyPages) {
  std::set<std::string> names = {"common-p", "common-prefix-of", "\xc3\xa9"};
  for (int index = 0; index < 9000; ++index)
    names.insert("common-prefix-of" + std::to_string(index));
  std::vector<std::string> arguments = {"fs", "create"};
  std::string expected;
  for (const std::string& name : names) {
    arguments.push_back("/b/" + name);
    expected += name + "\n";
  }
  check_canopy(arguments);
  EXPECT_TRUE(check_canopy({"fs", "ls", "/b"}) == expected);
  const json entries = json::parse(check_canopy({"fs", "ls", "--json", "/b"}))["entries"];
  ASSERT_EQ(entries.size(), names.size());
  EXPECT_EQ(entries.back()["name"], *names.rbegin());
  EXPECT_EQ(find_paths("/b").size(), names.size() + 1);
  check_canopy({"fs", "rm", "-r", "/b"});
  EXPECT_THAT(find_paths("/"), testing::ElementsAre("d\t/a"));
}

TEST_F(FsCommandsTest, ChangesAttributes) {
  check_canopy({"fs", "create", "-m", "600", "/b/file"});
  EXPECT_EQ(stat_path("/b/file")["mode"], "0600");
  check_canopy({"fs", "truncate", "-s", "4711", "/b/file"});
  const uint32_t gid = geteuid() == 0 ? 1234 : getegid();
  check_canopy({"fs", "chown", ":" + std::to_string(gid), "/b/file"});
  check_canopy({"fs", "chmod", "4750", "/b/file"});
  const json attributes = stat_path("/b/file");
  EXPECT_EQ(attributes["mode"], "4750");
  EXPECT_EQ(attributes["size"], 4711);
  EXPECT_EQ(attributes["gid"], gid);
  EXPECT_THAT(check_canopy({"fs", "stat", "/b/file"}), HasSubstr("-rwsr-x---"));

  check_canopy({"fs", "xattr", "set", "/b/file", "user.md5", "d41d"});
  EXPECT_EQ(check_canopy({"fs", "xattr", "list", "/b/file"}), "user.md5\n");
  EXPECT_EQ(check_canopy({"fs", "xattr", "get", "/b/file", "user.md5"}), "d41d\n");
  check_canopy({"fs", "xattr", "remove", "/b/file", "user.md5"});
  EXPECT_THAT(run_canopy({"fs", "xattr", "set", "--replace", "/b/file", "user.md5", ""}),
              fails_with(1, "(ENODATA)"));
}

TEST_F(FsCommandsTest, RemovalContinuesAfterRefusedPath) {
  const CommandResult result = run_canopy({"fs", "rm", "-r", "/absent", "/a/.", "/b"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_EQ(result.errors,
            "canopy: /absent: No such file or directory (ENOENT)\n"
            "canopy: /a/.: refusing to remove \"/\", \".\" or \"..\"\n");
  EXPECT_THAT(run_canopy({"fs", "stat", "/b"}), fails_with(1, "(ENOENT)"));
  check_canopy({"fs", "stat", "/a"});
}

TEST_F(FsCommandsTest, RemovesTreeThatItsPathPassesThrough) {
  check_canopy({"fs", "ln", "-s", "/a/run/bin", "/a/absolute"});
  check_canopy({"fs", "ln", "-s", "run/bin/../..", "/a/relative"});
  for (const char* path : {"/a/run/bin/../../run", "/a/absolute/../../run/", "/a/relative/run"}) {
    check_canopy({"fs", "mkdir", "-p", "/a/run/bin", "/a/run/data/a/b/c/d"});
    check_canopy({"fs", "rm", "-rf", path});
    EXPECT_THAT(run_canopy({"fs", "stat", "/a/run"}), fails_with(1, "(ENOENT)")) << path;
  }
}

TEST_F(FsCommandsTest, RemovesTreeWhoseResolvedPathIsTooLong) {
  const std::string name(250, 'n');
  std::string parent = "/a";
  for (int depth = 0; depth < 16; ++depth) parent += "/" + name;
  check_canopy({"fs", "mkdir", "-p", parent});
  check_canopy({"fs", "ln", "-s", parent, "/link"});
  for (const char* suffix : {"", "/inner"}) check_canopy({"fs", "mkdir", "/link/" + name + suffix});
  check_canopy({"fs", "rm", "-r", "/link/" + name});
  EXPECT_EQ(check_canopy({"fs", "ls", parent}), "");
}

TEST_F(FsCommandsTest, ReportsEachFailureAndContinues) {
  const CommandResult result = run_canopy({"fs", "create", "/absent/file", "/a/file", "/a/file"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_EQ(result.errors,
            "canopy: /absent/file: No such file or directory (ENOENT)\n"
            "canopy: /a/file: File exists (EEXIST)\n");
  EXPECT_THAT(run_canopy({"fs", "mkdir", "-p", "/a/file"}), fails_with(1, "(EEXIST)"));
  EXPECT_THAT(run_canopy({"fs", "mv", "/a/file", "/b"}), fails_with(1, "/a/file -> /b: Is a dir"));
  EXPECT_THAT(run_canopy({"fs", "rm", "/a"}), fails_with(1, "(EISDIR)"));
  EXPECT_THAT(run_canopy({"fs", "rm", "-r", "/a/.."}), fails_with(1, "refusing"));
  EXPECT_THAT(run_canopy({"fs", "rm", "-r", "/"}), fails_with(1, "refusing"));
  EXPECT_THAT(run_canopy({"fs", "rm", "-r", "a"}), fails_with(2, "does not start with"));
  EXPECT_THAT(run_canopy({"fs", "ln", "a/file", "/b/hard"}), fails_with(2, "does not start with"));
  EXPECT_THAT(run_canopy({"fs", "find", "/absent"}), fails_with(1, "(ENOENT)"));
  EXPECT_THAT(run_canopy({"fs", "create", "/" + std::string(256, 'n')}),
              fails_with(1, "(ENAMETOOLONG)"));
  EXPECT_THAT(run_canopy({"fs", "chmod", "999", "/a"}), fails_with(2, "not an octal mode"));
  EXPECT_THAT(find_paths("/"), testing::SizeIs(3));
}

// ENAMETOOLONG takes the same path as a timeout, which would need 120 s.
TEST_F(FsCommandsTest, ReportsFailureToFollowSymlinkUnlessItIsDangling) {
  check_canopy({"fs", "ln", "-s", std::string(256, 'n'), "/a/long"});
  EXPECT_THAT(run_canopy({"fs", "ls", "/a/long"}), fails_with(1, "(ENAMETOOLONG)"));
  EXPECT_THAT(run_canopy({"fs", "mkdir", "-p", "/a/long"}), fails_with(1, "(ENAMETOOLONG)"));

  check_canopy({"fs", "create", "/a/file"});
  for (const char* target : {"absent", "file/child", "dangling"}) {
    check_canopy({"fs", "ln", "-s", target, "/a/dangling"});
    EXPECT_EQ(check_canopy({"fs", "ls", "/a/dangling"}), "/a/dangling\n");
    EXPECT_THAT(run_canopy({"fs", "mkdir", "-p", "/a/dangling"}), fails_with(1, "(EEXIST)"));
    check_canopy({"fs", "rm", "/a/dangling"});
  }
}

TEST_F(FsCommandsTest, PreservesArbitraryBytesInNames) {
  check_canopy({"fs", "create", "/a/\xff\t%", "/a/\xc3\xa9\n\""});
  EXPECT_THAT(find_paths("/"), testing::UnorderedElementsAre("d\t/a", "d\t/b", "f\t/a/%FF%09%25",
                                                             "f\t/a/\xc3\xa9%0A\""));
  const json entries = json::parse(check_canopy({"fs", "ls", "--json", "/a"}))["entries"];
  EXPECT_EQ(entries.at(0).at("name"), "\xc3\xa9\n\"");
  EXPECT_EQ(entries.at(1).at("name_hex"), "ff0925");
  EXPECT_EQ(json::parse(check_canopy({"fs", "find", "--json", "/a"})).size(), 3U);
  EXPECT_THAT(run_canopy({"fs", "stat", "/\x1b[2J"}), fails_with(1, "/%1B[2J"));
}

}  // namespace
}  // namespace canopy
