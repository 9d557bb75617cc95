#include "controller/shard_count.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace canopy {
namespace {

std::map<ServerId, ServerReport> make_reports(uint32_t server_count, uint32_t host_count,
                                              uint32_t core_count) {
  std::map<ServerId, ServerReport> reports;
  for (ServerId server = 0; server < server_count; ++server) {
    reports[server] = {.address = fmt::format("[fd00::{}]:{}", server % host_count, 7000 + server),
                       .core_count = core_count};
  }
  return reports;
}

TEST(ShardCountTest, ServersOnOneHostDivideItsCores) {
  EXPECT_EQ(choose_shards_per_server(make_reports(3, 1, 32)), 5);
  EXPECT_EQ(choose_shards_per_server(make_reports(3, 1, 16)), 1);
  EXPECT_EQ(choose_shards_per_server(make_reports(8, 1, 32)), 1);
  EXPECT_EQ(choose_shards_per_server(make_reports(64, 1, 32)), 1);
}

TEST(ShardCountTest, ServerWithTheFewestCoresDecides) {
  auto reports = make_reports(3, 1, 64);
  reports[1].core_count = 24;
  EXPECT_EQ(choose_shards_per_server(reports), 4);
}

TEST(ShardCountTest, LargerClusterHasFewerShardsPerServer) {
  EXPECT_EQ(choose_shards_per_server(make_reports(8, 1, 256)), 2);
  EXPECT_EQ(choose_shards_per_server(make_reports(20, 1, 256)), 1);
}

TEST(ShardCountTest, ServersOnSeveralHostsHaveOneShardEach) {
  EXPECT_EQ(choose_shards_per_server(make_reports(3, 3, 64)), 1);
  EXPECT_EQ(choose_shards_per_server(make_reports(3, 2, 64)), 1);
}

}  // namespace
}  // namespace canopy
