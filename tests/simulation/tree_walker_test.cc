// Removals of a tree whose directories are renamed meanwhile.
#include "client/tree_walker.h"

#include <gmock/gmock.h>

#include "simulation/scripted_cluster.h"

namespace canopy::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class TreeWalkerTest : public testing::Test, public ScriptedCluster {
 protected:
  TreeWalkerTest() : ScriptedCluster(make_options()) {
    for (const char* path : {"/a/tree", "/a/tree/run", "/a/tree/run/sub"})
      require_success(make_mkdir(path));
    require_success(make_create("/a/tree/run/sub/old"));
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_scripted_options();
    options.records_history = false;
    return options;
  }

  // The observer executes `changes` when `trigger_path` is reported.
  TreeObserver make_observer(const std::string& trigger_path, const std::vector<Request>& changes) {
    return {[=, this](const std::string& path, uint32_t) {
              if (path != trigger_path) return;
              for (const Request& change : changes) require_success(change);
            },
            [this](const std::string& path, int error) { errors.emplace_back(path, error); }};
  }

  BlockingClient client = add_client().make_blocking_client();
  std::vector<std::pair<std::string, int>> errors;
};

TEST_F(TreeWalkerTest, RemovalSkipsMovedDirectory) {
  remove_tree(client, {}, "/a/tree",
              make_observer("/a/tree/run/sub",
                            {make_rename("/a/tree/run", "/b/run"), make_create("/b/run/sub/new")}));
  EXPECT_THAT(list_directory("/b/run/sub"), ElementsAre("new", "old"));
  EXPECT_THAT(list_directory("/a"), IsEmpty());
  EXPECT_THAT(errors, IsEmpty());
}

TEST_F(TreeWalkerTest, RemovalSkipsListedFilesBelowAncestorReplacedBySymlink) {
  remove_tree(client, {}, "/a/tree",
              make_observer("/a/tree/run/sub/old", {make_rename("/a/tree/run", "/b/run"),
                                                    make_symlink("/b/run", "/a/tree/run")}));
  EXPECT_THAT(list_directory("/b/run/sub"), ElementsAre("old"));
  EXPECT_THAT(errors, ElementsAre(Pair("/a/tree", ENOTEMPTY)));
}

TEST_F(TreeWalkerTest, RemovalStopsWhenTopDirectoryIsReplaced) {
  remove_tree(
      client, {}, "/a/tree",
      make_observer("/a/tree/run", {make_rename("/a/tree", "/b/tree"), make_mkdir("/a/tree")}));
  EXPECT_THAT(list_directory("/b/tree/run/sub"), ElementsAre("old"));
  EXPECT_THAT(list_directory("/a"), ElementsAre("tree"));
  EXPECT_THAT(errors, ElementsAre(Pair("/a/tree", ENOENT)));
}

TEST_F(TreeWalkerTest, RemovesUnreadableDirectoryOnlyIfEmpty) {
  for (const Request& request :
       {make_mkdir("/a/own"), make_mkdir("/a/own/empty", 0), make_mkdir("/a/own/full", 0300),
        make_create("/a/own/full/file")}) {
    require_success(drop_privileges(request));
  }
  remove_tree(client, drop_privileges({}).credentials, "/a/own", make_observer({}, {}));
  EXPECT_THAT(list_directory("/a/own"), ElementsAre("full"));
  EXPECT_THAT(errors, ElementsAre(Pair("/a/own/full", EACCES)));
}

TEST_F(TreeWalkerTest, ReportsConcurrentRemovalOfTopDirectoryAsAbsence) {
  require_success(make_mkdir("/a/empty"));
  remove_tree(client, {}, "/a/empty", make_observer("/a/empty", {make_rmdir("/a/empty")}));
  EXPECT_THAT(errors, ElementsAre(Pair("/a/empty", ENOENT)));
}

TEST_F(TreeWalkerTest, RemovalDetectsMoveOfDistantAncestor) {
  std::string suffix;
  for (int depth = 0; depth < 100; ++depth)
    require_success(make_mkdir("/a/tree/run" + (suffix += "/d")));
  remove_tree(client, {}, "/a/tree",
              make_observer("/a/tree/run" + suffix, {make_rename("/a/tree/run", "/b/run")}));
  EXPECT_EQ(get_error(make_stat("/b/run" + suffix.substr(0, 2 * size_t{96}))), 0);
  EXPECT_THAT(list_directory("/a"), IsEmpty());
  EXPECT_THAT(errors, IsEmpty());
}

}  // namespace
}  // namespace canopy::simulation
