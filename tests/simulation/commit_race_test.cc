// Races between transactions, and between transactions and reads.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using ::testing::Pair;
using ::testing::UnorderedElementsAre;

struct CommitRaceTest : ScriptedTest {
  CommitRaceTest() {
    require_success(make_create("/a/f"));
    cache_all_paths();
  }
};

TEST_F(CommitRaceTest, ReadOfTheSourceWaitsOnceTheDestinationIsVisible) {
  hold_shard_messages(kShardB, kShardA);
  require_success(make_rename("/a/f", "/b/g"));
  EXPECT_EQ(get_error(make_stat("/b/g")), 0);
  const auto stat = start_request(make_stat("/a/f"));
  const auto listing = start_request(make_request(Operation::kReaddir, "/a"));
  EXPECT_TRUE(is_blocked(stat));
  EXPECT_TRUE(is_blocked(listing));
  release_messages();
  EXPECT_EQ(wait_for_error(stat), ENOENT);
  EXPECT_THAT(wait_for_response(listing).entries, IsEmpty());
}

TEST_F(CommitRaceTest, LinkLocksTheAbsentNameAndNotTheInode) {
  hold_shard_messages(kShardA, kShardB);
  require_success(make_link("/a/f", "/b/g"));
  EXPECT_EQ(fetch_attributes("/a/f").link_count, 2);
  const auto create = start_request(make_create("/b/g"));
  EXPECT_TRUE(is_blocked(create));
  EXPECT_EQ(get_trace_point_count("transaction.locked"), 1);
  release_messages();
  EXPECT_EQ(wait_for_error(create), EEXIST);
}

TEST_F(CommitRaceTest, ReleasedLockGoesToItsOldestWaiter) {
  hold_shard_messages(kShardB, kShardA);
  require_success(make_rename("/a/f", "/b/g"));
  const auto older = start_request(make_create("/a/f"));
  ASSERT_TRUE(is_blocked(older));
  const auto younger = start_request(make_create("/a/f"));
  ASSERT_TRUE(is_blocked(younger));
  release_messages();
  EXPECT_EQ(wait_for_error(older), 0);
  EXPECT_EQ(wait_for_error(younger), EEXIST);
}

TEST_F(CommitRaceTest, OppositeLockOrdersRestartOnlyTheYoungerTransaction) {
  require_success(make_create("/b/g"));
  hold_shard_messages(kShardA, kShardB);
  hold_shard_messages(kShardB, kShardA);
  const auto older = start_request(make_rename("/a/f", "/b/g"));
  ASSERT_TRUE(is_blocked(older));
  const auto younger = start_request(make_rename("/b/g", "/a/f"));
  ASSERT_TRUE(is_blocked(younger));
  release_messages();
  EXPECT_EQ(wait_for_error(older), 0);
  EXPECT_EQ(wait_for_error(younger), 0);
  EXPECT_EQ(get_trace_point_count("transaction.restarted"), 1);
  EXPECT_THAT(list_directory("/a"), ElementsAre("f"));
  EXPECT_THAT(list_directory("/b"), IsEmpty());
}

TEST_F(CommitRaceTest, WaitingTransactionSurvivesFailover) {
  require_success(make_create("/b/g"));
  filter_shard_messages(FilterAction::kDrop, kShardC, kShardB);
  require_success(make_rename("/b/g", "/c/h"));
  const auto rename = start_request(make_rename("/a/f", "/b/g"));
  ASSERT_TRUE(is_blocked(rename));
  crash_server(kShardB);
  wait_for_trace_point("transaction.recovered");
  EXPECT_EQ(wait_for_error(rename), 0);
  EXPECT_THAT(list_directory("/b"), ElementsAre("g"));
}

TEST_F(CommitRaceTest, TransactionResolvesThroughAnInodeThatItHasLocked) {
  require_success(make_mkdir("/a/d"));
  EXPECT_EQ(get_error(make_rename("/a/d", "/a/d/../../b/e")), 0);
  EXPECT_EQ(get_error(make_chmod("/b/e/../../b/.", 0711)), 0);
  EXPECT_EQ(get_trace_point_count("transaction.restarted"), 0);
}

TEST_F(CommitRaceTest, RemoteReadIsRepeatedIfItsPathChanged) {
  require_success(make_link("/a/f", "/b/g"));
  wait_until_quiescent(*this);
  hold_shard_messages(kShardB, kShardA);
  const auto stat = start_request(make_stat("/b/g"));
  ASSERT_TRUE(is_blocked(stat));
  // /b/g never names a file with this mode.
  require_success(make_rename("/b", "/renamed"));
  require_success(make_chmod("/a/f", 0600));
  release_messages();
  EXPECT_EQ(wait_for_error(stat), ENOENT);
}

TEST_F(CommitRaceTest, RemoteReadIsRepeatedIfItsPathChangedAndChangedBack) {
  require_success(make_link("/a/f", "/b/g"));
  wait_until_quiescent(*this);
  hold_shard_messages(kShardB, kShardA);
  const auto stat = start_request(make_stat("/b/g"));
  run_for(2 * kMillisecond);
  require_success(make_rename("/b", "/renamed"));
  require_success(make_chmod("/a/f", 0600));
  release_messages();
  hold_shard_messages(kShardA, kShardB);
  run_for(2 * kMillisecond);
  require_success(make_chmod("/a/f", 0644));
  require_success(make_rename("/renamed", "/b"));
  release_messages();
  EXPECT_EQ(wait_for_response(stat).attributes.mode, S_IFREG | 0644);
  EXPECT_EQ(get_trace_point_count("transaction.failed_validation"), 1);
}

struct ListingRaceTest : ScriptedTest {
  using ScriptedTest::ScriptedTest;

  // Every listing must finish and hold each file once.
  void list_during_continuous_renames() {
    split_directory("/a", {kShardA, kShardB, kShardC});
    constexpr size_t kFileCount = 6;
    bool is_stopped = false;
    size_t running_count = kFileCount;
    const std::function<void(size_t)> rename_file = [&](size_t number) {
      if (is_stopped) {
        --running_count;
        return;
      }
      const size_t next_number = number + kFileCount;
      get_subject_client().submit_request(
          make_rename(fmt::format("/a/{}", number), fmt::format("/a/{}", next_number)),
          [&, next_number](const Response&) { rename_file(next_number); });
    };
    create_files("/a/", kFileCount);
    for (size_t number = 0; number < kFileCount; ++number) rename_file(number);
    for (int round = 0; round < 20; ++round) EXPECT_EQ(list_directory("/a").size(), kFileCount);
    is_stopped = true;
    ASSERT_TRUE(run_until([&] { return running_count == 0; }));
  }
};

TEST_F(ListingRaceTest, PausesWritesAndTakesNoLock) {
  list_during_continuous_renames();
  EXPECT_GT(get_trace_point_count("probe.paused_writes"), 0);
  EXPECT_EQ(get_trace_point_count("transaction.required_lock"), 0);
}

struct ExpiringPauseTest : ListingRaceTest {
  ExpiringPauseTest()
      : ListingRaceTest(make_scripted_options({.retransmit_interval_ns = 300 * kMicrosecond,
                                               .transaction = {.optimistic_read_count = 1}})) {}
};

TEST_F(ExpiringPauseTest, ListingFallsBackToALock) {
  list_during_continuous_renames();
  EXPECT_GT(get_trace_point_count("transaction.required_lock"), 0);
}

TEST_F(CommitRaceTest, GatherKeepsItsSegmentsAcrossRetransmissions) {
  split_directory("/a", {kShardA, kShardB});
  hold_shard_messages(kShardA, kRootShard);
  const auto stat = start_request(make_stat("/a"));
  ASSERT_TRUE(is_blocked(stat));
  hold_shard_messages(kShardB, kRootShard);
  wait_for_trace_point("probe.retransmitted");
  release_messages();
  hold_shard_messages(kShardB, kRootShard);
  EXPECT_EQ(wait_for_error(stat), 0);
}

TEST_F(CommitRaceTest, ListingKeepsANameThatIsReplacedBeforeItsAttributesAreFetched) {
  require_success(make_link("/a/f", "/b/g"));
  require_success(make_unlink("/a/f"));
  require_success(make_create("/c/h"));
  filter_messages(FilterAction::kHold, [this](const MessageView& message) {
    return message.destination == get_subject_client().get_node();
  });
  const auto listing = start_request(make_request(Operation::kReaddir, "/b", kWithAttributes));
  ASSERT_TRUE(is_blocked(listing));
  require_success(make_rename("/c/h", "/b/g"));
  release_messages();
  EXPECT_THAT(wait_for_response(listing).entries,
              ElementsAre(::testing::Field(&DirectoryEntry::name, "g")));
}

TEST_F(CommitRaceTest, RmdirWaitsForANameWhoseRedoIsInFlight) {
  hold_shard_messages(kShardA, kShardB);
  require_success(make_link("/a/f", "/b/g"));
  const auto rmdir = start_request(make_rmdir("/b"));
  EXPECT_TRUE(is_blocked(rmdir));
  EXPECT_GT(get_trace_point_count("probe.blocked"), 0);
  release_messages();
  EXPECT_EQ(wait_for_error(rmdir), ENOTEMPTY);
}

// rmdir waits for the entry that link has locked, and link for a grant of the locked directory.
TEST(RmdirRaceTest, ExactlyOneOfRmdirAndAnInsertionSucceeds) {
  const auto set_up = [](ScriptedCluster& cluster) {
    cluster.require_success(make_create("/a/f"));
  };
  for (const Request& insertion :
       {make_create("/b/g"), make_rename("/a/f", "/b/g"), make_link("/a/f", "/b/g")}) {
    EXPECT_THAT(collect_race_outcomes(set_up, make_rmdir("/b"), insertion),
                UnorderedElementsAre(Pair(0, ENOENT), Pair(ENOTEMPTY, 0)));
  }
}

}  // namespace
}  // namespace canopy::simulation
