// The commits, round trips and packets that operations on several shards need.
#include "model/record.h"
#include "replication/messages.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

struct CrossShardCostTest : ScriptedTest {
  CrossShardCostTest() {
    require_success(make_create("/a/f"));
    cache_all_paths();
  }

  // Until release_messages, `shard` commits nothing. Other shards on its servers do.
  void hold_commits(ShardId shard) {
    filter_messages(FilterAction::kHold, [=](const MessageView& message) {
      Decoder decoder(message.bytes);
      if (decoder.read<MessageType>() != MessageType::kReplication ||
          decoder.read<ShardId>() != shard) {
        return false;
      }
      decoder.read<Epoch>();
      return std::holds_alternative<AppendReply>(decoder.read<ReplicationMessage>());
    });
  }
};

TEST_F(CrossShardCostTest, ChangeOfAnAncestorWaitsForNoCommitOfASharer) {
  hold_commits(kShardC);
  const auto create = start_request(drop_privileges(make_create("/c/f")));
  ASSERT_TRUE(is_blocked(create));
  EXPECT_FALSE(is_blocked(start_request(make_chmod("/c", 0700))));
  const auto stat = start_request(make_stat("/c/f"));
  EXPECT_TRUE(is_blocked(stat));
  release_messages();
  EXPECT_EQ(wait_for_error(create), 0);
  EXPECT_EQ(wait_for_error(stat), 0);
}

TEST_F(CrossShardCostTest, UncommittedWriteThatUsedAReleasedGrantIsRepeatedUnderTheNewValue) {
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return message.sender == make_server_node(kShardC) &&
           get_message_type(message) == MessageType::kReplication;
  });
  const auto create = start_request(drop_privileges(make_create("/c/f")));
  ASSERT_TRUE(is_blocked(create));
  EXPECT_FALSE(is_blocked(start_request(make_chmod("/c", 0700))));
  crash_server(kShardC);
  EXPECT_EQ(wait_for_error(create), EACCES);
  EXPECT_EQ(get_error(make_stat("/c/f")), ENOENT);
}

TEST_F(CrossShardCostTest, SharerFetchesTheInodeOfARenamedAncestorAgainOnlyIfItHasUsedIt) {
  require_success(make_rename("/a", "/first"));
  require_success(make_stat("/first/f"));
  require_success(make_rename("/first", "/second"));
  wait_until_quiescent(*this);
  EXPECT_GT(get_trace_point_count("grant.refetched"), 0);

  const uint64_t refetch_count = get_trace_point_count("grant.refetched");
  require_success(make_rename("/second", "/third"));
  wait_until_quiescent(*this);
  EXPECT_EQ(get_trace_point_count("grant.refetched"), refetch_count);
  EXPECT_EQ(get_error(make_stat("/second/f")), ENOENT);
}

TEST_F(CrossShardCostTest, ClientThatRenamedADirectoryPredictsItsKeys) {
  require_success(make_mkdir("/a/directory"));
  require_success(make_create("/a/directory/f"));
  require_success(make_rename("/a/directory", "/b/directory"));
  const uint64_t move_count = get_trace_point_count("transaction.moved_read");
  require_success(make_stat("/b/directory/f"));
  EXPECT_EQ(get_trace_point_count("transaction.moved_read"), move_count);
}

TEST_F(CrossShardCostTest, TransactionFromANewDirectoryFetchesNoGrant) {
  for (const char* path : {"/b/linked", "/b/renamed"}) require_success(make_mkdir(path));
  require_success(make_create("/b/renamed/g"));
  const uint64_t fetch_count = get_trace_point_count("grant.issued");
  require_success(make_link("/a/f", "/b/linked/f"));
  require_success(make_rename("/b/renamed/g", "/a/g"));
  EXPECT_EQ(get_trace_point_count("grant.issued"), fetch_count);
}

TEST_F(CrossShardCostTest, StatOfALinkWaitsOnlyForTheWritesThatItHasSeen) {
  require_success(make_link("/a/f", "/b/g"));
  wait_until_quiescent(*this);
  const std::vector<ServerId> members = get_cluster_map().shards[kShardB].members;
  for (const ServerId member : members) set_disk_stalled(member, true);
  EXPECT_TRUE(is_blocked(start_request(make_create("/b/other"))));
  EXPECT_FALSE(is_blocked(start_request(make_stat("/b/g"))));
  for (const ServerId member : members) set_disk_stalled(member, false);
}

TEST_F(CrossShardCostTest, FewProbesOfOneInodeOverlapAndEachStatSeesTheEarlierWrites) {
  require_success(make_link("/a/f", "/b/g"));
  wait_until_quiescent(*this);
  hold_shard_messages(kShardA, kShardB);
  std::vector<Future<Response>> stats;
  for (uint32_t index = 0; index < 7; ++index) {
    require_success(make_chmod("/a/f", 0600 + index));
    stats.push_back(start_request(make_stat("/b/g")));
    run_for(kMillisecond);
  }
  EXPECT_EQ(get_trace_point_count("probe.overlapped"), 3);
  release_messages();
  for (uint32_t index = 0; index < stats.size(); ++index) {
    EXPECT_GE(wait_for_response(stats[index]).attributes.mode & ALLPERMS, 0600 + index);
  }
}

TEST_F(CrossShardCostTest, OwnerOfAHotInodeRepliesThroughTheEntryServer) {
  require_success(make_link("/a/f", "/b/first"));
  EXPECT_EQ(get_trace_point_count("transaction.relayed_reply"), 0);
  constexpr size_t kClientCount = 200;
  for (size_t index = 0; index < kClientCount; ++index) {
    SimulatedClient& client = add_client();
    for (const char* path : {"/a/f", "/b/first"}) client.execute_request(make_stat(path));
  }
  const uint64_t retransmission_count = get_trace_point_count("client.retransmit");
  const uint64_t relay_count = get_trace_point_count("server.relay_reply");
  std::vector<Future<Response>> links;
  for (size_t index = 1; index <= kClientCount; ++index) {
    links.push_back(
        get_client(index).start_request(make_link("/a/f", fmt::format("/b/{}", index))));
  }
  for (const Future<Response>& link : links) EXPECT_EQ(wait_for_error(link), 0);
  EXPECT_GT(get_trace_point_count("server.relay_reply"), relay_count + 100);
  EXPECT_EQ(get_trace_point_count("client.retransmit"), retransmission_count);
  EXPECT_EQ(fetch_attributes("/a/f").link_count, 202);
}

TEST_F(CrossShardCostTest, RepliesToAPipelineAreSentDirectly) {
  require_success(make_link("/a/f", "/b/first"));
  std::vector<Request> links;
  links.reserve(200);
  for (int index = 0; index < 200; ++index) {
    links.push_back(make_link("/a/f", fmt::format("/b/{}", index)));
  }
  require_all_successes(links);
  EXPECT_LT(get_trace_point_count("server.relay_reply"), 20);
}

TEST_F(CrossShardCostTest, AcknowledgementSharesThePayloadOfTheNextTransaction) {
  wait_until_quiescent(*this);
  size_t payload_count = 0;
  filter_messages(FilterAction::kHold, [&](const MessageView& message) {
    payload_count += message.sender == make_server_node(kShardB) &&
                     message.destination == make_server_node(kShardA) &&
                     get_message_type(message) == MessageType::kShardMessages;
    return false;
  });
  for (int index = 0; index < 20; ++index) {
    require_success(make_link("/a/f", fmt::format("/b/{}", index)));
    run_for(2 * kMillisecond);
  }
  wait_until_quiescent(*this);
  release_messages();
  EXPECT_LT(payload_count, 25);
}

TEST_F(CrossShardCostTest, ExporterKeepsNoGrantOfAFile) {
  const std::string key = decode_handle(require_success(make_stat("/a/f")).handle)->key;
  move_range(get_prefix_range(round_down_to_boundary(key)), kSpareShard);
  EXPECT_EQ(count_records(kSpareShard, Table::kSharers), 0);
}

}  // namespace
}  // namespace canopy::simulation
