// The work of a new primary that owns many rows of the range map.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr uint64_t kTurnBytes = 2 << 10;

class ManyRowsTest : public ScriptedTest {
 protected:
  ManyRowsTest()
      : ScriptedTest([] {
          ClusterOptions options = make_scripted_options();
          options.server.work.turn_bytes = kTurnBytes;
          return options;
        }()) {}
};

TEST_F(ManyRowsTest, FirstTurnOfANewPrimaryIsBounded) {
  constexpr uint64_t kRowCount = 1024;
  constexpr uint64_t kHashStep = UINT64_MAX / (2 * kRowCount) + 1;
  const std::string placement = fetch_placement("/a");
  for (uint64_t index = 0; index < kRowCount; ++index) {
    move_range({make_hash_boundary(placement, 2 * index * kHashStep),
                make_hash_boundary(placement, (2 * index + 1) * kHashStep)},
               kSpareShard);
  }
  const auto get_max_entry_bytes = [&] {
    return find_server(get_cluster_map().shards[kSpareShard].primary)->get_status().max_entry_bytes;
  };
  ASSERT_LT(get_max_entry_bytes(), 4 * kTurnBytes);
  crash_server(kSpareShard);
  run_for(kSecond);
  ASSERT_EQ(fetch_shard_status(kSpareShard).owned_rows.size(), kRowCount);
  const uint64_t entry_bytes = get_max_entry_bytes();
  EXPECT_LT(entry_bytes, 4 * kTurnBytes);
}

// Each new primary stores only one of its rows, which may then leave the shard.
TEST_F(ManyRowsTest, EachFailoverRaisesEveryGenerationByAtLeastTwo) {
  for (const char* name : {"/a/d", "/a/e", "/a/f", "/a/g"})
    move_range(fetch_entry_range(name), kSpareShard);
  for (int count = 0; count < 3; ++count) {
    const std::vector<RangeRow> rows = fetch_shard_status(kSpareShard).owned_rows;
    const ServerId primary = get_cluster_map().shards[kSpareShard].primary;
    crash_server(primary);
    run_for(kSecond);
    const std::vector<RangeRow> raised_rows = fetch_shard_status(kSpareShard).owned_rows;
    ASSERT_EQ(raised_rows.size(), rows.size());
    for (size_t index = 0; index < rows.size(); ++index)
      EXPECT_GE(raised_rows[index].ownership.generation, rows[index].ownership.generation + 2);
    restart_server(primary);
    run_for(3 * kSecond);
    move_range(rows.front().range, kShardA);
  }
}

}  // namespace
}  // namespace canopy::simulation
