// The division of a backup among the shards of a new cluster.
#include "client/trash.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

class RestoreRangesTest : public RecoveryFixture {
 protected:
  void execute_for_files(const std::string& directory, int file_count,
                         const std::function<Request(const std::string&)>& make_file_request) {
    std::vector<Request> requests(file_count);
    for (int index = 0; index < file_count; ++index)
      requests[index] = make_file_request(fmt::format("{}/{:0200}", directory, index));
    for (const Response& response : client->execute_requests(std::move(requests)))
      ASSERT_EQ(response.error, 0);
  }
  void create_files(const std::string& directory, int file_count) {
    cluster->require_success(make_mkdir(directory));
    execute_for_files(directory, file_count, [](const auto& path) { return make_create(path); });
  }
};

TEST_F(RestoreRangesTest, KeepsTrashThatFitsTheShardsTogether) {
  constexpr int kRemovedCount = 2000;
  create_files("/live", 12'000);
  create_files("/removed", kRemovedCount);
  const auto get_context = [&] {
    return TrashContext{*client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  };
  set_trash_policy(get_context(), "/removed", 7 * kSecondsPerDay);
  execute_for_files("/removed", kRemovedCount, [](const auto& path) { return make_unlink(path); });
  create_backup(*client, backup_file);

  options.server.shard.file_system.trash_limit_bytes = 400'000;
  restore_into_new_cluster();
  cluster->run_for(NamespaceSettings().forwarding_retention_ns);
  EXPECT_EQ(list_trash(get_context(), "/", {}).size(), kRemovedCount);
}

TEST_F(RestoreRangesTest, DividesLargeRecordsAmongTheShards) {
  constexpr int kLargeCount = 120;
  create_files("/small", 2000);
  create_files("/large", kLargeCount);
  execute_for_files("/large", kLargeCount,
                    [](const auto& path) { return make_set_xattr(path, 60'000); });
  create_backup(*client, backup_file);
  restore_into_new_cluster();
  std::map<ShardId, int> counts;
  for (int index = 0; index < kLargeCount; ++index)
    ++counts[cluster->fetch_owners(cluster->fetch_entry_range(fmt::format("/large/{:0200}", index)))
                 .front()];
  for (const auto& [shard, count] : counts) EXPECT_LT(count, kLargeCount / 4) << shard;
}

}  // namespace
}  // namespace canopy::simulation
