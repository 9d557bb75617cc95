// The commands on subtrees cover all that they report.
#include "client/admin/range_move.h"
#include "client/admin/subtree.h"
#include "client/admin/subtree_listing.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

class SubtreeCommandTest : public ScriptedTest {
 protected:
  SubtreeCommandTest()
      : ScriptedTest([] {
          ClusterOptions options = make_scripted_options();
          options.records_history = false;
          return options;
        }()) {}

  bool is_pinned(const std::string& path) {
    const std::string key = fetch_entry_range(path + "/file").begin;
    return std::ranges::any_of(fetch_shard_status(kShardA).pins,
                               [&](const Pin& pin) { return pin.range.contains_key(key); });
  }

  void make_pinned_directory(const std::string& path) {
    require_success(make_mkdir(path));
    pin_subtree(client, path, std::nullopt);
    ASSERT_TRUE(is_pinned(path));
  }

  BlockingClient client = add_client().make_blocking_client();
};

TEST_F(SubtreeCommandTest, MoveIncludesHundredsOfDirectoriesThatWereRenamedIntoTheSubtree) {
  constexpr int kDirectoryCount = 300;
  for (int index = 0; index < kDirectoryCount; ++index) {
    require_success(make_mkdir(fmt::format("/b/{}", index)));
    require_success(make_rename(fmt::format("/b/{}", index), fmt::format("/a/{}", index)));
  }
  canopy::move_subtree(client, "/a", kShardC);
  for (int index = 0; index < kDirectoryCount; ++index) {
    ASSERT_THAT(fetch_owners(fetch_subtree_range(fmt::format("/a/{}", index))),
                ElementsAre(kShardC));
  }
}

// /a has more key ranges than a command polls, or a shard exports, at a time.
class ManyRangesMoveTest : public SubtreeCommandTest {
 protected:
  static constexpr int kDirectoryCount = 300;

  ManyRangesMoveTest() {
    for (int index = 0; index < kDirectoryCount; ++index) {
      require_success(make_mkdir(fmt::format("/b/{}", index)));
      require_success(make_rename(fmt::format("/b/{}", index), fmt::format("/a/{}", index)));
    }
  }

  void run_at_next_export(std::function<void()> action) {
    set_trace_point_listener([this, action](NodeId /*node*/, std::string_view name) mutable {
      if (name == "migration.exported" && action)
        get_scheduler().schedule_after(0, std::exchange(action, nullptr));
    });
  }

  void disconnect_command() {
    filter_messages(FilterAction::kDrop, [](const MessageView& message) {
      return message.sender.kind == NodeKind::kClient;
    });
  }

  void submit_cancellation(const KeyRange& range) {
    for (ShardId shard = 0; shard < get_server_count(); ++shard)
      get_client().submit_admin_request(shard, CancelMoves{range}, [](const AdminReply&) {});
  }

  void expect_cancelled_move() {
    EXPECT_THAT([&] { canopy::move_subtree(client, "/a", kShardC); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("cancelled")));
    run_for(kSecond);
  }

  std::vector<ShardId> find_owners() { return find_subtree_owners(client, "/a").shards; }
};

TEST_F(ManyRangesMoveTest, ContinuesWithoutTheCommand) {
  // What the command has sent by then still arrives.
  run_at_next_export(
      [&] { get_scheduler().schedule_after(2 * kMillisecond, [&] { disconnect_command(); }); });
  EXPECT_THROW(canopy::move_subtree(client, "/a", kShardC), UnavailableError);
  release_messages();
  EXPECT_THAT(find_owners(), ElementsAre(kShardC));
}

TEST_F(ManyRangesMoveTest, CancellationFailsTheCommand) {
  run_at_next_export([&] { submit_cancellation(get_prefix_range("")); });
  expect_cancelled_move();
}

TEST_F(ManyRangesMoveTest, CancellationDuringTheSearchFailsTheCommand) {
  const KeyRange range = fetch_subtree_range("/a");
  bool is_cancelled = false;
  filter_messages(FilterAction::kHold, [&](const MessageView& message) {
    if (message.traffic_class != TrafficClass::kClient ||
        get_message_type(message) != MessageType::kAdminReply) {
      return false;
    }
    Decoder decoder(message.bytes);
    decoder.read<MessageType>();
    decoder.read<uint64_t>();
    const auto reply = decoder.read<AdminReply>();
    const auto* page = std::get_if<OwnedRecordPage>(&reply);
    if (page != nullptr && !page->records.empty() && !std::exchange(is_cancelled, true))
      get_scheduler().schedule_after(0, [&] { submit_cancellation(range); });
    return false;
  });
  expect_cancelled_move();
  release_messages();
  EXPECT_THAT(find_owners(), ElementsAre(kShardA, kShardB));
}

TEST_F(SubtreeCommandTest, PinOfAReusedNameKeepsTheEarlierPin) {
  make_pinned_directory("/a/current");
  require_success(make_rename("/a/current", "/a/previous"));
  make_pinned_directory("/a/current");
  EXPECT_TRUE(is_pinned("/a/previous"));
}

TEST_F(SubtreeCommandTest, PinCoversALaterDirectoryWithAReusedName) {
  require_success(make_mkdir("/a/job"));
  require_success(make_rename("/a/job", "/b/job"));
  pin_subtree(client, "/a", std::nullopt);
  require_success(make_rmdir("/b/job"));
  run_for(kSecond);
  require_success(make_mkdir("/a/job"));
  ASSERT_TRUE(is_pinned("/a"));
  EXPECT_TRUE(is_pinned("/a/job"));
}

TEST_F(SubtreeCommandTest, PinAndUnpinOfARenamedInDirectoryKeepTheEnclosingPin) {
  require_success(make_mkdir("/b/job"));
  require_success(make_rename("/b/job", "/a/job"));
  pin_subtree(client, "/a", std::nullopt);
  EXPECT_FALSE(unpin_subtree(client, "/a/job"));
  pin_subtree(client, "/a/job", std::nullopt);
  EXPECT_TRUE(is_pinned("/a"));
  EXPECT_TRUE(unpin_subtree(client, "/a/job"));
  EXPECT_TRUE(is_pinned("/a"));
  EXPECT_TRUE(is_pinned("/a/job"));
}

TEST_F(SubtreeCommandTest, UnpinSelectsOneOfTwoPinsWithTheSamePath) {
  make_pinned_directory("/a/current");
  require_success(make_rename("/a/current", "/a/previous"));
  make_pinned_directory("/a/current");
  EXPECT_TRUE(unpin_subtree(client, "/a/current"));
  EXPECT_FALSE(is_pinned("/a/current"));
  EXPECT_TRUE(is_pinned("/a/previous"));
  EXPECT_TRUE(unpin_subtree(client, "/a/previous"));
  EXPECT_FALSE(is_pinned("/a/previous"));
}

TEST_F(SubtreeCommandTest, IdentifiesTheDirectoryOfAPinOfRelease02) {
  require_success(make_mkdir("/a/project"));
  require_success(make_mkdir("/b/job"));
  require_success(make_rename("/b/job", "/a/project/job"));
  for (const char* path : {"/a/project", "/a/project/job"})
    client.call_all_shards(SetPin{{fetch_subtree_range(path), "/a/project"}, true});
  EXPECT_FALSE(unpin_subtree(client, "/a/project/job"));
  require_success(make_rename("/a/project", "/a/previous"));
  make_pinned_directory("/a/project");
  EXPECT_TRUE(is_pinned("/a/previous"));
  EXPECT_TRUE(unpin_subtree(client, "/a/previous"));
  EXPECT_FALSE(is_pinned("/a/previous/job"));
  EXPECT_TRUE(is_pinned("/a/project"));
}

TEST_F(SubtreeCommandTest, UnpinRemovesThePinOfAPathThatNoLongerResolves) {
  for (const std::string& target : {std::string("job"), std::string(300, 'x')}) {
    make_pinned_directory("/a/job");
    require_success(make_rmdir("/a/job"));
    require_success(make_symlink(target, "/a/job"));
    EXPECT_TRUE(unpin_subtree(client, "/a/job"));
    EXPECT_THAT(fetch_shard_status(kShardA).pins, IsEmpty());
    require_success(make_unlink("/a/job"));
  }
}

TEST_F(SubtreeCommandTest, RepeatedPinKeepsAnotherPinWithItsPathFromAnUpgrade) {
  // Release 0.3 stored these two pins on servers of 0.2.
  require_success(make_mkdir("/a/current"));
  client.call_all_shards(SetPin{{fetch_subtree_range("/a/current"), "/a/current"}, true});
  require_success(make_rename("/a/current", "/a/previous"));
  require_success(make_mkdir("/a/current"));
  const std::string embedded_path = "/a/current//" + format_key(fetch_placement("/a/current"));
  client.call_all_shards(SetPin{{fetch_subtree_range("/a/current"), embedded_path}, true});

  EXPECT_THAT(list_subtrees(client).pins,
              testing::Each(testing::Field(&SubtreeListing::PinnedSubtree::path, "/a/current")));
  pin_subtree(client, "/a/current", std::nullopt);
  EXPECT_TRUE(is_pinned("/a/current"));
  EXPECT_TRUE(is_pinned("/a/previous"));
  EXPECT_TRUE(unpin_subtree(client, "/a/previous"));
  EXPECT_TRUE(is_pinned("/a/current"));
}

TEST_F(SubtreeCommandTest, PinAtDepth33CoversALaterDirectory) {
  std::string path = "/a";
  for (int depth = 2; depth <= 33; ++depth) require_success(make_mkdir(path += "/d"));
  require_success(make_mkdir(path + "/old"));
  pin_subtree(client, path, kShardC);
  ASSERT_TRUE(is_pinned(path));
  for (const char* child : {"/job", "/job/output", "/old/job"}) {
    require_success(make_mkdir(path + child));
    EXPECT_TRUE(is_pinned(path + child)) << child;
    EXPECT_THAT(fetch_owners(fetch_subtree_range(path + child)), ElementsAre(kShardC)) << child;
  }
  require_success(make_mkdir(path + "2"));
  EXPECT_FALSE(is_pinned(path + "2"));

  require_success(make_rename(path + "/job", "/a/job"));
  pin_subtree(client, path, std::nullopt);
  EXPECT_FALSE(is_pinned("/a/job"));
  EXPECT_TRUE(unpin_subtree(client, path));
  EXPECT_THAT(fetch_shard_status(kShardA).pins, IsEmpty());
  repair_and_verify();
}

TEST(RunningExportTest, PinStopsTheBalancersExport) {
  ClusterOptions options{.server_count = 5, .records_history = false};
  options.server.shard.migration.handoff_record_count = 1;
  options.server.shard.migration.handoff_window_bytes = 1;
  SimulatedCluster cluster(options);
  cluster.require_success(make_mkdir("/project"));
  for (int index = 0; index < 500; ++index)
    cluster.require_success(make_create(fmt::format("/project/{}", index)));
  cluster.run_for(2 * kSecond);
  const KeyRange range = cluster.fetch_subtree_range("/project");
  for (int index = 0; cluster.get_trace_point_count("migration.started") == 0; ++index) {
    ASSERT_LT(index, 1000);
    cluster.get_client().submit_request(
        make_create(fmt::format("/project/f{}", index)), [](const Response&) {}, index);
    cluster.run_for(20 * kMicrosecond);
  }
  ASSERT_THAT(cluster.fetch_shard_status(0).exports, testing::Not(IsEmpty()));
  cluster.get_client().execute_admin_request(0, SetPin{{range, "/project"}, true});
  cluster.run_for(5 * kSecond);
  EXPECT_GT(cluster.fetch_shard_status(0).record_counts[static_cast<size_t>(Table::kEntry)], 250);
  verify_cluster(cluster);
}

// kShardA exports 300 slices of /a to kShardC, which receives no handoff until release_messages.
class ExportQueueTest : public ScriptedTest {
 protected:
  ExportQueueTest()
      : ScriptedTest(make_scripted_options({.migration = {.handoff_window_bytes = 1}})) {
    const std::string placement = fetch_placement("/a");
    for (uint32_t index = 0; index < 300; ++index)
      ranges.push_back(make_slice_range(placement, index, index + 1));
    scope = fetch_subtree_range("/b");  // Contains none of `ranges`.
    hold_shard_messages(kShardA, kShardC);
    queue_move(client, {ranges, kShardC, /*move_id=*/1, scope});
    EXPECT_GT(count_records(kShardA, Table::kExport), 290);
    EXPECT_LT(fetch_shard_status(kShardA).exports.size(), 130);
  }

  void finish_exports() {
    release_messages();
    run_for(10 * kSecond);
    EXPECT_EQ(count_records(kShardA, Table::kExport), 0);
  }

  BlockingClient client = add_client().make_blocking_client();
  std::vector<KeyRange> ranges;
  KeyRange scope;
};

TEST_F(ExportQueueTest, SurvivesPowerFailure) {
  cycle_all_power();
  finish_exports();
  EXPECT_THAT(fetch_owners({ranges.front().begin, ranges.back().end}), ElementsAre(kShardC));
}

TEST_F(ExportQueueTest, CancellationOfTheScopeStopsAllRanges) {
  client.call_all_shards(CancelMoves{scope});
  finish_exports();
  EXPECT_THAT(fetch_owners({ranges[64].begin, ranges.back().end}), ElementsAre(kShardA));
}

TEST_F(ExportQueueTest, CancellationOfTheScopeStopsAllRangesAfterPowerFailure) {
  cycle_all_power();
  client.call_all_shards(CancelMoves{scope});
  finish_exports();
  EXPECT_THAT(fetch_owners({ranges[64].begin, ranges.back().end}), ElementsAre(kShardA));
}

TEST_F(ExportQueueTest, CancellationOfAPartKeepsTheOtherRanges) {
  client.call_all_shards(CancelMoves{{ranges[200].begin, ranges[250].begin}});
  finish_exports();
  EXPECT_THAT(fetch_owners({ranges.front().begin, ranges[200].begin}), ElementsAre(kShardC));
  EXPECT_THAT(fetch_owners({ranges[200].begin, ranges[250].begin}), ElementsAre(kShardA));
  EXPECT_THAT(fetch_owners({ranges[250].begin, ranges.back().end}), ElementsAre(kShardC));
}

TEST_F(ExportQueueTest, LaterMoveToAnotherShardReplacesQueuedRanges) {
  const KeyRange range{ranges[200].begin, ranges[250].begin};
  move_ranges(client, {range}, kSpareShard, /*move_id=*/2);
  finish_exports();
  EXPECT_THAT(fetch_owners(range), ElementsAre(kSpareShard));
  EXPECT_THAT(fetch_owners({range.end, ranges.back().end}), ElementsAre(kShardC));
}

// Each MoveRange costs a shard time in proportion to its running exports.
TEST_F(SubtreeCommandTest, MoveOfManyRangesSendsThemInBatches) {
  std::vector<KeyRange> ranges(3000);
  const std::string placement = fetch_placement("/a");
  for (uint32_t index = 0; index < ranges.size(); ++index)
    ranges[index] = make_slice_range(placement, index, index + 1);
  int outstanding_count = 0;
  int max_outstanding_count = 0;
  filter_messages(FilterAction::kHold, [&](const MessageView& message) {
    if (message.traffic_class != TrafficClass::kClient) return false;
    const MessageType type = get_message_type(message);
    outstanding_count += (type == MessageType::kAdminRequest) - (type == MessageType::kAdminReply);
    max_outstanding_count = std::max(max_outstanding_count, outstanding_count);
    return false;
  });
  move_ranges(client, ranges, kShardC, /*move_id=*/1);
  release_messages();
  EXPECT_EQ(max_outstanding_count, 64 * get_server_count());
  EXPECT_THAT(fetch_owners({ranges.front().begin, ranges.back().end}), ElementsAre(kShardC));
}

}  // namespace
}  // namespace canopy::simulation
