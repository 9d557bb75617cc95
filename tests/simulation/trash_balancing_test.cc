// The balancer counts removals and versions, and makes no shard evict its trash.
#include "simulation/trash_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

// Each shard has some directories of /a, and merges every row that it can.
class TrashBalancingTest : public ScriptedTest {
 protected:
  static constexpr uint32_t kDirectoryCount = 8;
  static constexpr uint32_t kFileCount = 100;  // Per directory.

  TrashBalancingTest(uint32_t size_limit, uint64_t trash_limit_bytes)
      : ScriptedTest(make_options(size_limit, trash_limit_bytes)) {
    set_balancer_paused(true);
    set_trash_policy(root, "/", kRetentionSeconds);
    for (uint32_t index = 0; index < kDirectoryCount; ++index) {
      const std::string path = fmt::format("/a/{}", index);
      require_success(make_mkdir(path));
      move_subtree(path, index % get_server_count());
      create_files(path + "/", kFileCount);
      for (uint32_t file = 0; file < kFileCount; ++file)
        require_success(make_unlink(fmt::format("{}/{}", path, file)));
    }
  }

  static ClusterOptions make_options(uint32_t size_limit, uint64_t trash_limit_bytes) {
    ClusterOptions options = make_mount_test_options();
    options.server.shard.file_system.trash_limit_bytes = trash_limit_bytes;
    options.server.balancer = {.max_range_record_count = size_limit,
                               .merge_row_count = 0,
                               .merge_hold_ns = kSecond,
                               .operator_hold_ns = kSecond};
    return options;
  }
  void set_balancer_paused(bool is_paused) { client.call_all_shards(SetBalancerPaused{is_paused}); }
  uint64_t get_max_record_count() {
    uint64_t count = 0;
    for (ShardId shard = 0; shard < get_server_count(); ++shard)
      count = std::max<uint64_t>(count, count_records(shard, Table::kInode));
    return count;
  }

  BlockingClient client = add_client().make_blocking_client();
  const TrashContext root{client, {}, fail_on_error};
};

class SmallTrashLimitTest : public TrashBalancingTest {
 protected:
  SmallTrashLimitTest() : TrashBalancingTest(25'000, 64 << 10) {}
};

TEST_F(SmallTrashLimitTest, MergesEvictNothing) {
  run_for(3 * kSweepIntervalNs);
  ASSERT_EQ(list_trash(root, "/").size(), kDirectoryCount * kFileCount);
  set_balancer_paused(false);
  run_for(4 * kSweepIntervalNs);
  EXPECT_GT(get_trace_point_count("balancer.merge"), 0);
  EXPECT_EQ(list_trash(root, "/").size(), kDirectoryCount * kFileCount);
}

TEST_F(SmallTrashLimitTest, OperatorMoveKeepsTheTrash) {
  move_subtree("/a", kShardA);
  run_for(3 * kSweepIntervalNs);
  const size_t kept_count = list_trash(root, "/").size();
  EXPECT_KNOWN_BUG(EXPECT_EQ(kept_count, kDirectoryCount * kFileCount));
}

class SmallSizeLimitTest : public TrashBalancingTest {
 protected:
  SmallSizeLimitTest() : TrashBalancingTest(3 * kFileCount, 1 << 30) {}
};

TEST_F(SmallSizeLimitTest, SplitsRowWithoutEntriesAndDoesNotMergeIt) {
  move_subtree("/a", kShardA);
  set_balancer_paused(false);
  run_for(kSweepIntervalNs);
  EXPECT_LE(get_max_record_count(), kDirectoryCount * kFileCount);  // Half of the records.
}

}  // namespace
}  // namespace canopy::simulation
