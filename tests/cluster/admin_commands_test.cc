// `canopy subtree`, `status` and `fsck` against real servers.
#include <nlohmann/json.hpp>

#include "cluster/cluster_fixture.h"

namespace canopy {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

class AdminCommandsTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster(3, {"--balancer", "off"}); }

  json run_report(Arguments arguments) {
    arguments.emplace_back("--json");
    return json::parse(check_canopy(arguments));
  }
  // Shards, because a loaded machine can cause a failover to another server at any time.
  std::vector<int> get_owners(const std::string& path) {
    return run_report({"subtree", "owner", path}).at("shards");
  }
  json move_path(const std::string& path, int shard) {
    return run_report({"subtree", "move", path, "--to", std::to_string(shard)});
  }

  // The number of entries in each shard.
  std::vector<int> count_entries() {
    constexpr int kUnknownCount = -1;  // During a failover.
    std::vector<int> counts;
    EXPECT_TRUE(wait_until([&] {
      counts.assign(3, kUnknownCount);
      const json status = run_report({"status"});
      for (const json& server : status.at("servers")) {
        for (const json& replica : server.value("replicas", json::array())) {
          if (replica.at("state") == "serving")
            counts.at(replica.at("shard")) = replica.at("entry_count");
        }
      }
      return std::ranges::count(counts, kUnknownCount) == 0;
    }));
    return counts;
  }
};

TEST_F(AdminCommandsTest, MoveChangesOwnerAndNoAttribute) {
  check_canopy({"fs", "mkdir", "-p", "/a/b/c"});
  const Arguments stat_command = {"fs", "stat", "/", "/a", "/a/b", "/a/b/c"};
  const std::string attributes = check_canopy(stat_command);
  move_path("/a", 1);
  move_path("/a", 1);
  move_path("/a/b", 2);
  EXPECT_THAT(get_owners("/a"), ElementsAre(1, 2));
  EXPECT_THAT(count_entries(), ElementsAre(1, 1, 1));
  // A server that has lost its shard in a failover gets it back.
  EXPECT_TRUE(wait_until([&] {
    return run_report({"subtree", "owner", "/a"}).at("servers") == json({1, 2}) &&
           testing::Value(check_canopy({"subtree", "list"}), HasSubstr("    2       2  /a/b\n"));
  }));
  move_path("/", 2);
  EXPECT_THAT(get_owners("/"), ElementsAre(2));
  EXPECT_EQ(run_report({"subtree", "list"}).at("ranges").size(), 1U);
  EXPECT_EQ(check_canopy(stat_command), attributes);
}

using SpreadCommandTest = ClusterTest;

TEST_F(SpreadCommandTest, DividesADirectoryAndRefusesWhilePaused) {
  start_cluster(3);
  check_canopy({"fs", "mkdir", "/job"});
  // A shard exports only to peers that it knows to be up, and the command is idempotent.
  ASSERT_TRUE(wait_until([&] {
    const json report = json::parse(check_canopy({"subtree", "spread", "/job", "--json"}));
    return report.at("shards").size() > 1;
  }));
  EXPECT_THAT(check_canopy({"subtree", "history"}), HasSubstr("spread"));
  EXPECT_THAT(run_canopy({"subtree", "spread", "/absent"}), fails_with(1, "/absent: No such file"));
  check_canopy({"balancer", "pause"});
  EXPECT_THAT(run_canopy({"subtree", "spread", "/job"}).errors, HasSubstr("paused"));
}

TEST_F(AdminCommandsTest, MoveFollowsRenamedDirectories) {
  check_canopy(
      {"fs", "mkdir", "-p", "/tree/out/back/1", "/tree/out/2", "/in/3", "/nested/4", "/foreign/5"});
  check_canopy({"fs", "mv", "/tree/out", "/out"});
  check_canopy({"fs", "mv", "/foreign", "/out/foreign"});
  check_canopy({"fs", "mv", "/in", "/tree/in"});
  check_canopy({"fs", "mv", "/nested", "/tree/in/nested"});
  check_canopy({"fs", "mv", "/out/back", "/tree/in/nested/back"});
  move_path("/tree", 1);
  EXPECT_THAT(get_owners("/tree"), ElementsAre(1));
  EXPECT_THAT(get_owners("/out"), ElementsAre(0));
  EXPECT_THAT(count_entries(), ElementsAre(5, 6, 0));
  EXPECT_EQ(run_report({"fsck"}).at("entry_count"), 11);
}

TEST_F(AdminCommandsTest, MovesSubtreeBelowPlacementSizeLimit) {
  std::string path;
  for (int depth = 0; depth < 40; ++depth) path += "/d";
  check_canopy({"fs", "mkdir", "-p", path + "/1/2/3/4"});
  move_path(path, 2);
  EXPECT_THAT(count_entries(), ElementsAre(40, 0, 4));
  check_canopy({"fsck"});
}

TEST_F(AdminCommandsTest, MoveSkipsNestedPin) {
  check_canopy({"fs", "mkdir", "-p", "/a/pinned"});
  check_canopy({"subtree", "pin", "/a//pinned/", "--to", "2"});
  EXPECT_EQ(run_report({"subtree", "list"}).at("pins"),
            json::parse(R"([{"path": "/a/pinned", "shards": [2]}])"));
  EXPECT_EQ(move_path("/a", 1).at("skipped_pins").size(), 1U);
  EXPECT_THAT(get_owners("/a"), ElementsAre(1, 2));
  move_path("/a/pinned", 0);
  EXPECT_THAT(get_owners("/a/pinned"), ElementsAre(0));

  check_canopy({"fs", "mv", "/a/pinned", "/a/renamed"});
  EXPECT_EQ(run_report({"subtree", "unpin", "/a/renamed"}).at("was_pinned"), true);
  EXPECT_EQ(run_report({"subtree", "unpin", "/a/renamed"}).at("was_pinned"), false);
  move_path("/a", 1);
  EXPECT_THAT(get_owners("/a"), ElementsAre(1));
}

TEST_F(AdminCommandsTest, NestedPinsAroundRenamedDirectoryAreIndependent) {
  check_canopy({"fs", "mkdir", "-p", "/outer/inner/out"});
  check_canopy({"fs", "mv", "/outer/inner/out", "/out"});
  check_canopy({"subtree", "pin", "/outer"});
  check_canopy({"subtree", "pin", "/outer/inner"});
  check_canopy({"subtree", "unpin", "/outer/inner"});
  move_path("/", 1);
  EXPECT_THAT(get_owners("/outer"), ElementsAre(0));
  EXPECT_THAT(get_owners("/out"), ElementsAre(1));
}

TEST_F(AdminCommandsTest, RefusesInvalidRequests) {
  check_canopy({"fs", "create", "/file"});
  EXPECT_THAT(run_canopy({"subtree", "move", "/", "--to", "3"}), fails_with(1, "IDs are 0 to 2"));
  EXPECT_THAT(run_canopy({"subtree", "move", "/", "--to", ""}), fails_with(2, "--to"));
  EXPECT_THAT(run_canopy({"subtree", "owner", "/file"}), fails_with(1, "/file: Not a directory"));
  EXPECT_THAT(run_canopy({"subtree", "pin", "/absent"}), fails_with(1, "(ENOENT)"));
  EXPECT_THAT(
      run_canopy({"fsck", "--config", get_cluster_directory() / "unprivileged-client.toml"}),
      fails_with(3, "administrator key"));
}

TEST_F(AdminCommandsTest, ReportsDeadServer) {
  check_canopy({"fs", "mkdir", "/a"});
  wait_until_healthy();
  send_signal("server-0", SIGKILL);
  check_canopy({"fs", "create", "/a/file"});
  EXPECT_THAT(run_report({"subtree", "owner", "/a"}).at("servers"), ElementsAre(testing::Ne(0)));
  EXPECT_THAT(check_canopy({"status"}), testing::StartsWith("health: degraded\n  server 0"));
  EXPECT_THAT(check_canopy({"fsck"}), HasSubstr("warning: the replica of shard 0 on server 0"));
  start_server(0);
  EXPECT_EQ(run_report({"fsck"}).at("matching_replica_count"), 9);
}

}  // namespace
}  // namespace canopy
