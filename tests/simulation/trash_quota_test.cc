// A quota's limit on the bytes in its trash.
#include "namespace/quota/eviction_plan.h"
#include "simulation/fault_injector.h"
#include "simulation/quota_fixture.h"
#include "simulation/trash_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class TrashQuotaTest : public TrashTest {
 protected:
  static constexpr uint64_t kLimitBytes = 1000;

  TrashQuotaTest() {
    execute_as_owner({make_chmod("/a/top", 0777), make_chmod("/a/top/sub", 0777)});
    set_quota(client, "/a/top", {.trash_byte_limit = kLimitBytes});
  }

  void remove_new_file(const Credentials& user, const std::string& path, uint64_t size) {
    for (const Request& request : {make_create(path), make_truncate(path, size), make_unlink(path)})
      require_success(set_credentials(request, user));
  }
  std::vector<std::string> list_remaining_paths() {
    run_for(3 * kSweepIntervalNs);
    return list_paths("/");
  }
  uint64_t fetch_trash_bytes() { return list_quotas(client).at(0).trash_byte_count; }
};

TEST_F(TrashQuotaTest, RemovalEvictsOnlyTheOldestOfItsOwnUser) {
  remove_new_file(kOtherUser, "/a/top/sub/other", 500);
  for (int index = 0; index < 8; ++index)
    remove_new_file(kOwner, fmt::format("/a/top/sub/{}", index), 200);
  EXPECT_THAT(list_remaining_paths(),
              ElementsAre("/a/top/sub/6", "/a/top/sub/7", "/a/top/sub/other"));
  EXPECT_EQ(fetch_trash_bytes(), 900);
  uint64_t eviction_count = 0;
  for (const ShardStatus& status : client.call_all_shards(GetShardStatus{}))
    eviction_count += status.counters.trash_eviction_count;
  EXPECT_EQ(eviction_count, 6);
}

TEST_F(TrashQuotaTest, RemovalThatCannotFitEvictsNoOther) {
  remove_new_file(kOwner, "/a/top/large", 900);
  remove_new_file(kOtherUser, "/a/top/small", 50);
  remove_new_file(kOtherUser, "/a/top/excessive", 200);
  EXPECT_THAT(list_remaining_paths(), ElementsAre("/a/top/large", "/a/top/small"));
}

TEST_F(TrashQuotaTest, RemovalOfOneOfTwoNamesEvictsNothing) {
  remove_new_file(kOtherUser, "/a/top/other", 100);
  for (const char* path : {"/a/top/first", "/a/top/second"}) remove_new_file(kOwner, path, 600);
  for (const Request& request :
       {make_create("/a/top/live"), make_truncate("/a/top/live", 5000),
        make_link("/a/top/live", "/a/top/link"), make_unlink("/a/top/link")}) {
    require_success(set_credentials(request, kOtherUser));
  }
  EXPECT_THAT(list_remaining_paths(), ElementsAre("/a/top/link", "/a/top/other", "/a/top/second"));
}

// In each test, the other user adds bytes to the trash after the owner's removal of kKeptPath.
class TrashChargeTest : public TrashQuotaTest {
 protected:
  static constexpr const char* kKeptPath = "/a/top/kept";

  TrashChargeTest() { set_trash_policy(root, "/b", kRetentionSeconds); }

  void execute_as_other(const std::vector<Request>& requests) {
    for (const Request& request : requests) require_success(set_credentials(request, kOtherUser));
  }
  void create_file(const std::string& path, uint64_t size) {
    execute_as_other({make_create(path), make_truncate(path, size)});
  }
};

TEST_F(TrashChargeTest, EvictsAllNamesOfAFile) {
  create_file("/a/top/large", 2000);
  remove_new_file(kOwner, kKeptPath, 100);
  execute_as_other({make_link("/a/top/large", "/a/top/sub/link"), make_unlink("/a/top/large"),
                    make_unlink("/a/top/sub/link")});
  EXPECT_THAT(list_remaining_paths(), ElementsAre(kKeptPath));
}

TEST_F(TrashChargeTest, PrefersOwnRemovalsToAFileThatAnotherUserHasRemovedToo) {
  remove_new_file(kOtherUser, "/a/top/oldest", 600);
  execute_as_owner({make_create(kKeptPath), make_truncate(kKeptPath, 600),
                    make_link(kKeptPath, "/a/top/link"), make_unlink(kKeptPath)});
  execute_as_other({make_unlink("/a/top/link")});
  EXPECT_THAT(list_remaining_paths(), ElementsAre(kKeptPath, "/a/top/link"));
  remove_new_file(kOtherUser, "/a/top/latest", 600);
  EXPECT_THAT(list_remaining_paths(), ElementsAre(kKeptPath, "/a/top/link"));
}

TEST_F(TrashChargeTest, EvictsFileWhoseOtherNameLeavesTheQuota) {
  remove_new_file(kOwner, "/a/top/oldest", 700);
  execute_as_owner({make_create("/a/top/shared"), make_truncate("/a/top/shared", 600),
                    make_link("/a/top/shared", "/a/top/link"), make_unlink("/a/top/shared")});
  remove_new_file(kOwner, kKeptPath, 100);
  execute_as_other({make_rename("/a/top/link", "/b/link")});
  EXPECT_THAT(list_remaining_paths(), ElementsAre(kKeptPath, "/a/top/oldest"));
}

TEST_F(TrashChargeTest, EvictsFileThatGrowsThroughANameOutsideTheQuota) {
  create_file("/b/log", 10);
  execute_as_other({make_link("/b/log", "/a/top/log"), make_unlink("/a/top/log")});
  remove_new_file(kOwner, kKeptPath, 100);
  execute_as_other({make_truncate("/b/log", 2000)});
  EXPECT_THAT(list_remaining_paths(), ElementsAre(kKeptPath));
}

TEST_F(TrashChargeTest, ChangeOfAttributesOutsideTheQuotaAddsNoBytes) {
  execute_as_owner({make_create("/b/input"), make_truncate("/b/input", 600),
                    make_link("/b/input", kKeptPath), make_unlink(kKeptPath)});
  remove_new_file(kOtherUser, "/a/top/latest", 600);
  execute_as_owner({make_chmod("/b/input", 0600)});
  EXPECT_THAT(list_remaining_paths(), ElementsAre(kKeptPath));
}

TEST_F(TrashChargeTest, ChangeOfANameThatHasLeftTheQuotaAddsNoBytes) {
  execute_as_owner({make_create(kKeptPath), make_truncate(kKeptPath, 600),
                    make_link(kKeptPath, "/a/top/link"), make_unlink(kKeptPath),
                    make_rename("/a/top/link", "/b/link")});
  remove_new_file(kOtherUser, "/a/top/latest", 600);
  execute_as_owner({make_chmod("/b/link", 0600)});
  const std::vector<std::string> paths = list_remaining_paths();
  EXPECT_KNOWN_BUG(EXPECT_THAT(paths, ElementsAre(kKeptPath)));
}

TEST_F(TrashChargeTest, RemovedFileAddsItsBytesWhenItsWriterCloses) {
  create_file("/a/top/log", 0);
  const auto file = require_value(first.open_file(make_stat("/a/top/log")));
  ASSERT_EQ(first.write_text(*file, std::string(2000, 'x')).error, 0);
  first.run_periodic_tasks();
  ASSERT_EQ(first.stat_file("/a/top/log").get_status().error, 0);
  execute_as_other({make_unlink("/a/top/log")});
  remove_new_file(kOwner, kKeptPath, 100);
  ASSERT_EQ(first.files.close_file(first, file).error, 0);
  run_mounts({&first});
  EXPECT_THAT(list_remaining_paths(), ElementsAre(kKeptPath));
}

TEST_F(TrashChargeTest, RenamedDirectoryLosesItsOwnOldestRemovals) {
  execute_as_other({make_mkdir("/b/work"), make_mkdir("/b/work/inner")});
  for (const char* path : {"/b/work/0", "/b/work/inner/1", "/b/work/2", "/b/work/inner/3"})
    remove_new_file(kOtherUser, path, 400);
  remove_new_file(kOwner, kKeptPath, 100);
  execute_as_other({make_rename("/b/work", "/a/top/work")});
  EXPECT_THAT(list_remaining_paths(),
              ElementsAre(kKeptPath, "/a/top/work/2", "/a/top/work/inner/3"));
  remove_new_file(kOwner, "/a/top/latest", 200);
  EXPECT_THAT(list_remaining_paths(),
              ElementsAre("/a/top/latest", "/a/top/work/2", "/a/top/work/inner/3"));
}

TEST_F(TrashQuotaTest, LowerLimitReachesRemovedDirectoriesAndSparesOtherTrees) {
  set_trash_policy(root, "/b", kRetentionSeconds);
  remove_new_file(kOwner, "/b/outside", 5000);
  for (const char* path : {"/a/top/sub/first", "/a/top/sub/second"})
    remove_new_file(kOwner, path, 400);
  execute_as_owner({make_rmdir("/a/top/sub")});
  ASSERT_EQ(list_remaining_paths().size(), 4);
  set_quota(client, "/a/top", {.trash_byte_limit = 400});
  set_quota(client, "/a/top", {.inode_limit = 100});
  EXPECT_THAT(list_remaining_paths(), ElementsAre("/a/top/sub", "/a/top/sub/second", "/b/outside"));
}

TEST_F(TrashQuotaTest, ChurnSparesAnotherUserDuringFaultsAndMoves) {
  const std::string placement = fetch_placement("/a/top/sub");
  for (int index = 0; index < 5; ++index)
    remove_new_file(kOtherUser, fmt::format("/a/top/sub/other{}", index), 100);
  FaultInjector faults(*this, 1);
  for (uint32_t round = 0; round < 8; ++round) {
    for (int index = 0; index < 30; ++index)
      remove_new_file(kOwner, fmt::format("/a/top/sub/{}", index), 50);
    ASSERT_TRUE(run_until_trace_point("trash.evicted_for_quota", 4 * kSweepIntervalNs));
    start_move(make_slice_range(placement, round << 28, kSlotCount), round % get_server_count());
    start_move(get_prefix_range(round_down_to_boundary(make_ledger_key(0))),
               round % get_server_count());
    faults.start_round(kSecond);
    run_for(kSecond);
    faults.stop_faults();
  }
  EXPECT_EQ(list_remaining_paths().size(), 15);
  EXPECT_EQ(std::ranges::count(list_trash(root, "/"), kOtherUser.uid,
                               [](const TrashItem& item) { return item.entry.removal.uid; }),
            5);
  EXPECT_EQ(fetch_trash_bytes(), kLimitBytes);
}

TEST(EvictionPlanTest, FreesTheExcessFromTheUsersWhoCausedIt) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const uint64_t limit_bytes = random.draw_index(2000U);
    std::map<std::string, std::pair<Removal, uint64_t>> removals;
    std::set<uint32_t> exceeding_uids;
    uint64_t total_bytes = 0;
    for (Nanoseconds time_ns = 1; time_ns <= 40; ++time_ns) {
      const Removal removal{time_ns, random.draw_index(10U)};
      const uint64_t byte_count = random.draw_index(100U);
      removals[fmt::format("{}.{}", random.draw_index(100U), time_ns)] = {removal, byte_count};
      total_bytes += byte_count;
      if (total_bytes > limit_bytes) exceeding_uids.insert(removal.uid);
    }
    const uint64_t excess_bytes = total_bytes - std::min(total_bytes, limit_bytes);
    EvictionPlan plan(/*id=*/1, limit_bytes, excess_bytes, 40);
    const auto add_removal = [&](const std::string& key, const Removal& removal, uint64_t size) {
      const InodeAddress address{static_cast<uint64_t>(removal.time_ns)};
      plan.add_removal(key, {.removal = removal, .address = address, .size = size}, {size, 1});
    };
    for (int repetition = 0; repetition < 2; ++repetition) {
      for (const auto& [key, removed] : removals) add_removal(key, removed.first, removed.second);
    }
    add_removal("later", {41, 10}, 1000);
    EXPECT_THAT(plan.select_removals(0), IsEmpty());
    uint64_t freed_bytes = 0;
    for (const CollectTrashEntry& entry : plan.select_removals(UINT64_MAX)) {
      EXPECT_TRUE(exceeding_uids.contains(entry.removal.uid));
      freed_bytes += removals.at(entry.key).second;
      removals.erase(entry.key);
    }
    EXPECT_GE(freed_bytes, excess_bytes);
    EXPECT_LE(freed_bytes, excess_bytes + 100 * exceeding_uids.size());
  }
}

TEST(EvictionPlanTest, EvictsNothingForAFileThatTheListingHasMissed) {
  EvictionPlan plan(/*id=*/1, /*limit_bytes=*/1000, /*excess_bytes=*/500, /*time_ns=*/10);
  plan.add_removal("small", {.removal = {1, 1}, .address = {1}, .size = 300}, {300, 1});
  plan.add_removal("one of two", {.removal = {2, 2}, .address = {2}, .size = 1200}, {1200, 2});
  EXPECT_THAT(plan.select_removals(500), IsEmpty());
}

}  // namespace
}  // namespace canopy::simulation
