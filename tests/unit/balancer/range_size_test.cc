#include "balancer/range_size.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "unit/balancer/test_keys.h"

namespace canopy {
namespace {

TEST(RangeSizeTest, AgreesWithTheSortedKeysOfAllTables) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    StateStore state;
    std::vector<std::string> keys;
    for (const Table table : {Table::kEntry, Table::kInode, Table::kVersion}) {
      for (uint64_t count = random() % 3 == 0 ? 0 : random() % 500; count > 0; --count) {
        std::string key = make_test_key(fmt::format("/d{}/f{}", random() % 4, keys.size()));
        if (table == Table::kInode) key = make_inode_key(key, 1);
        if (table == Table::kVersion) key = make_version_key(key, 1);
        state.put_record(table, key, "value");
        keys.push_back(std::move(key));
      }
    }
    std::ranges::sort(keys);
    ASSERT_EQ(measure_shard_size(state), keys.size());
    const KeyRange range = make_subtree_range("/d1");
    const auto first = std::ranges::lower_bound(keys, range.begin);
    const uint64_t size = std::ranges::lower_bound(keys, range.end) - first;
    ASSERT_EQ(measure_range_size(state, range), size);
    for (uint64_t rank = 0; rank < size + 2; ++rank) {
      ASSERT_EQ(find_key_in_range(state, range, rank), rank < size ? first[rank] : range.end);
      ASSERT_LE(measure_range_size(state, {range.begin, find_probe_key(state, range.begin, rank)}),
                rank);
    }
  }
}

}  // namespace
}  // namespace canopy
