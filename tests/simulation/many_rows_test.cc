// The work of a new primary that owns many rows of the range map.
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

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
  EXPECT_KNOWN_BUG(EXPECT_LT(entry_bytes, 4 * kTurnBytes));
}

}  // namespace
}  // namespace canopy::simulation
