// The sums of a tree query.
#include "client/tree_query.h"
#include "client/tree_sealer.h"
#include "simulation/scripted_fixture.h"
#include "support/heap_size.h"

namespace canopy::simulation {
namespace {

class UsageScanTest : public ScriptedTest {
 protected:
  UsageScanTest() : ScriptedTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options = make_scripted_options();
    options.records_history = false;  // The checker does not model kIsTreeQuery.
    return options;
  }
  void create_sized_file(const std::string& path, uint64_t size) {
    require_success(make_create(path));
    require_success({.operation = Operation::kSetattr,
                     .location = {{}, path},
                     .flags = kSetSize,
                     .size = size});
  }
  Usage scan_usage(const std::string& path, const Credentials& user = {}) {
    const UsageRow total = measure_usage(client, user, path, {}, UsageGrouping::kNone,
                                         [&](const std::string& subject, int error) {
                                           errors.emplace_back(subject, error);
                                         })
                               .total;
    return {total.file_count, total.directory_count, total.byte_count};
  }

  BlockingClient client = add_client().make_blocking_client();
  std::vector<std::pair<std::string, int>> errors;
};

TEST_F(UsageScanTest, CountsEachInodeOnce) {
  require_success(make_mkdir("/b/moved"));
  create_sized_file("/b/moved/file", 100);
  create_sized_file("/a/linked", 20);
  create_sized_file("/c/outside", 3);
  require_success(make_rename("/b/moved", "/a/moved"));
  require_success(make_link("/a/linked", "/a/moved/link"));
  require_success(make_link("/c/outside", "/a/inside"));
  require_success(make_symlink("/c", "/a/symlink"));
  EXPECT_EQ(scan_usage("/a"), (Usage{5, 1, 123}));
  EXPECT_EQ(scan_usage("/b"), Usage{});
  EXPECT_EQ(scan_usage("/"), (Usage{8, 4, 123}));
  EXPECT_THAT(errors, IsEmpty());
}

TEST_F(UsageScanTest, CountsLargeDirectoryDuringMovesAndPowerLoss) {
  create_files("/a/file", 5000);
  EXPECT_EQ(scan_usage("/a").inode_count, 5000);
  split_directory("/a", {kShardB, kShardC, kSpareShard});
  int step_index = 0;
  client.set_progress_observer([&](std::string_view) {
    if (step_index == 0) start_move(make_slice_range(fetch_placement("/a"), 0, 1U << 30), kShardA);
    if (step_index++ == 1) cycle_all_power();
  });
  EXPECT_EQ(scan_usage("/a").inode_count, 5000);
  EXPECT_GE(step_index, 2);
  EXPECT_THAT(errors, IsEmpty());
}

TEST_F(UsageScanTest, ReportsUnreadableDirectoryAndContinues) {
  require_success(make_mkdir("/a/private", 0744));
  create_sized_file("/a/private/file", 10);
  create_sized_file("/a/file", 1);
  const Credentials user{.uid = 1000, .gid = 1000};
  EXPECT_EQ(scan_usage("/a", user), (Usage{2, 1, 1}));
  EXPECT_THAT(errors, ElementsAre(testing::Pair("/a/private", EACCES)));
  errors.clear();
  EXPECT_EQ(scan_usage("/a/private", user), Usage{});
  EXPECT_THAT(errors, ElementsAre(testing::Pair("/a/private", EACCES)));
}

TEST_F(UsageScanTest, SaturatesByteCount) {
  for (const char* path : {"/a/0", "/a/1", "/a/2"}) create_sized_file(path, INT64_MAX);
  EXPECT_EQ(scan_usage("/").byte_count, UINT64_MAX);
}

// Each of the 1,000 deepest directories has a path of 100 kB.
class DeepTreeScanTest : public UsageScanTest {
 protected:
  static constexpr size_t kDepth = 400;
  static constexpr size_t kLeafCount = 1000;
  static constexpr size_t kMaxHeapGrowthBytes = 40 << 20;

  DeepTreeScanTest() {
    Request mkdir = make_mkdir(std::string(kMaxNameSize, 'n'));
    mkdir.location.base = require_success(make_stat("/a")).handle;
    for (size_t depth = 0; depth < kDepth; ++depth)
      mkdir.location.base = require_success(mkdir).handle;
    std::vector<Request> requests(kLeafCount, mkdir);
    for (size_t index = 0; index < kLeafCount; ++index)
      requests[index].location.path = std::to_string(index);
    require_all_successes(requests);
    client.set_progress_observer([this, initial_bytes = get_heap_bytes()](std::string_view) {
      heap_growth_bytes =
          std::max(initial_bytes + heap_growth_bytes, get_heap_bytes()) - initial_bytes;
    });
  }

  size_t heap_growth_bytes = 0;
};

TEST_F(DeepTreeScanTest, UsageScanStoresNoWholePaths) {
  EXPECT_EQ(scan_usage("/a").inode_count, kDepth + kLeafCount);
  EXPECT_LT(heap_growth_bytes, kMaxHeapGrowthBytes);
}

TEST_F(DeepTreeScanTest, SealStoresNoWholePaths) {
  EXPECT_TRUE(seal_tree(client, {}, "/a"));
  EXPECT_LT(heap_growth_bytes, kMaxHeapGrowthBytes);
}

}  // namespace
}  // namespace canopy::simulation
