// Servers with several shards, whose turns all run on the shards' threads.
#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/fault_fixture.h"
#include "io/files.h"

namespace canopy {
namespace {

class SeveralShardsFaultTest : public FaultTest {
 protected:
  void SetUp() override {
    start_cluster(kServerCount, {"--shards-per-server", "2"});
    stop_cluster();
    for (ServerId server = 0; server < kServerCount; ++server) {
      const auto file = get_cluster_directory() / get_server_name(server) / "server.toml";
      const std::string text = read_small_file(file);
      std::ofstream(file) << "shard_thread_input_bytes = 1\n" << text;
    }
    start_cluster(kServerCount);
  }
};

TEST_F(SeveralShardsFaultTest, ServerIsKilled) {
  run_under_load([&](ServerId server) {
    kill_processes({get_server_name(server)});
    require_progress();
    start_server(server);
  });
}

using SeveralShardsCommandTest = ClusterTest;

TEST_F(SeveralShardsCommandTest, ResizeAddsShardsThatAcceptMoves) {
  start_cluster(3, {"--shards-per-server", "1"});
  check_canopy({"fs", "mkdir", "/a"});
  EXPECT_THAT(run_canopy({"subtree", "move", "/a", "--to", "5"}),
              fails_with(1, "shard 5 does not exist"));
  EXPECT_EQ(check_canopy({"cluster", "resize", "--shards-per-server", "2"}),
            "each server has 2 shards\n");
  check_canopy({"subtree", "move", "/a", "--to", "5"});
  EXPECT_EQ(nlohmann::json::parse(check_canopy({"fsck", "--json"})).at("shard_count"), 6);
  EXPECT_THAT(run_canopy({"cluster", "resize", "--shards-per-server", "1"}),
              fails_with(1, "none can be removed"));
}

}  // namespace
}  // namespace canopy
