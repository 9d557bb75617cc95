#include "client/request_tracker.h"
#include "model/record.h"
#include "unit/client/client_core_fixture.h"

namespace canopy {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Ownership kOwner{2, 7};

auto has_error(int error) { return Field(&Response::error, error); }

TEST_F(ClientCoreTest, ColdCacheUsesOpenConnectionAndLearnsOwner) {
  submit_request({Operation::kStat, {{}, "/a"}});
  EXPECT_THAT(requests, IsEmpty());
  publish_map(3);
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].ownership, (Ownership{3, 0}));

  requests[0].server = 2;  // The owner replies directly.
  send_reply(requests[0], {.forward_count = 1,
                           .hybrid_time_ns = 99,
                           .range_hints = pack_rows({{"", kKeySpaceEnd, kOwner}})});
  submit_create("/b");
  EXPECT_THAT(responses, ElementsAre(has_error(0)));
  EXPECT_EQ(requests.back().server, 2U);
  EXPECT_EQ(requests.back().ownership, kOwner);
  EXPECT_EQ(requests.back().message.hybrid_time_ns, 99);
  EXPECT_EQ(core.get_counters().forward_count, 1U);
}

TEST_F(ClientCoreTest, ConnectsToOwnerOnlyAfterSeveralIndirectRequests) {
  warm_cache(kOwner);
  disconnect_server(2);
  submit_create("/a");
  EXPECT_THAT(opened_servers, IsEmpty());
  for (int index = 0; index < 20; ++index) submit_create("/a");
  EXPECT_THAT(opened_servers, ElementsAre(2));
  EXPECT_THAT(requests, Each(Field(&SentRequest::ownership, Ownership{0, 0})));
}

TEST_F(ClientCoreTest, MutationsShareOneLogicalTimeRefresh) {
  warm_cache(kOwner);
  advance_time(31 * kSecond);
  submit_create("/a");
  submit_create("/b");
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].message.request.operation, Operation::kStat);
  send_reply(requests[0], {.logical_time_ms = 36'000});
  ASSERT_THAT(requests, SizeIs(3));
  EXPECT_EQ(requests[1].message.logical_time_ms, 36'000U);
  EXPECT_EQ(requests[1].message.routing_key, requests[0].message.routing_key);
  EXPECT_NE(requests[1].message.id.request.stream, requests[2].message.id.request.stream);
  EXPECT_THAT(responses, IsEmpty());
}

TEST_F(ClientCoreTest, ReusesRequestStreamOfRequestSentOnce) {
  warm_cache(kOwner);
  submit_create("/a");
  send_reply(requests[0]);
  submit_create("/b");
  RequestId expected = requests[0].message.id.request;
  ++expected.sequence;
  EXPECT_EQ(requests[1].message.id.request, expected);
  send_reply(requests[0]);
  EXPECT_THAT(responses, SizeIs(1));
}

TEST_F(ClientCoreTest, RetransmissionKeepsIdentityAndRetiresRequestStream) {
  warm_cache(kOwner);
  submit_create("/d/a");
  submit_create("/d/b");
  std::string placement;
  append_predicted_step(placement, "renamed");
  send_reply(requests[1], {.logical_time_ms = 9000, .placement_hint = PlacementHint{3, placement}});
  advance_time(990 * kMillisecond);
  ASSERT_THAT(requests, SizeIs(2));
  advance_time(20 * kMillisecond);
  ASSERT_THAT(requests, SizeIs(3));
  ClientRequest expected = requests[0].message;
  expected.id.attempt = 1;
  expected.wait_ms = 1000;
  EXPECT_EQ(encode(requests[2].message), encode(expected));

  send_reply(requests[2]);
  EXPECT_THAT(responses, ElementsAre(has_error(0), has_error(0)));
  submit_create("/d/a");
  EXPECT_NE(requests[3].message.id.request.client, expected.id.request.client);
  EXPECT_TRUE(requests[3].message.routing_key.starts_with(placement));
}

TEST_F(ClientCoreTest, IgnoresFirstResultAndReusesRequestStreamOnceAllAttemptsAreAnswered) {
  warm_cache(kOwner);
  submit_create("/a");
  advance_time(1100 * kMillisecond);
  ASSERT_THAT(requests, SizeIs(2));
  send_reply(requests[0], {}, {.error = ENOENT});
  send_reply(requests[1]);
  EXPECT_THAT(responses, ElementsAre(has_error(0)));
  submit_create("/b");
  EXPECT_EQ(requests[2].message.id.request.client, requests[0].message.id.request.client);
}

TEST_F(ClientCoreTest, AcceptsLateResultOfAnyRetransmission) {
  warm_cache(kOwner);
  submit_create("/d/a");
  advance_time(1100 * kMillisecond);
  advance_time(1200 * kMillisecond);
  ASSERT_THAT(requests, SizeIs(3));
  send_reply(requests[1], {}, {.error = EEXIST});
  EXPECT_THAT(responses, ElementsAre(has_error(EEXIST)));
}

TEST_F(ClientCoreTest, RetransmitsToNewPrimaryAtOnce) {
  warm_cache(kOwner);
  submit_create("/a");
  replace_primary(2, 3);
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_EQ(requests[1].server, 3U);
  EXPECT_EQ(requests[1].ownership, kOwner);
}

TEST_F(ClientCoreTest, FailoverOnForwardingPathRepeatsOnlyReportedAttempts) {
  warm_cache(kOwner);
  submit_create("/a");
  replace_primary(1, 3);
  advance_time(500 * kMillisecond);
  ASSERT_THAT(requests, SizeIs(1));
  AttemptId unknown_id = requests[0].message.id;
  unknown_id.request.stream = UINT32_MAX;
  const std::vector<AttemptId> ids = {unknown_id, requests[0].message.id};
  for (int count = 0; count < 2; ++count) {
    deliver_message(2, MessageType::kRequestsLost, ids);
    EXPECT_THAT(requests, SizeIs(2));
  }
}

TEST_F(ClientCoreTest, RetransmitsAfterDisconnectOfTargetOnly) {
  warm_cache(kOwner);
  submit_create("/a");
  disconnect_server(1);
  advance_time(10 * kMillisecond);
  EXPECT_THAT(requests, SizeIs(1));
  disconnect_server(2);
  advance_time(10 * kMillisecond);
  EXPECT_THAT(requests, SizeIs(2));
}

TEST_F(ClientCoreTest, BypassesCachedOwnerThatKeepsRefusing) {
  warm_cache(kOwner);
  submit_create("/a");
  for (size_t count = 1; count < 4; ++count) {
    send_reply(requests.back(), {.status = ReplyStatus::kNotPrimary});
    ASSERT_THAT(requests, SizeIs(count));
    advance_time(10 * kMillisecond);
  }
  EXPECT_EQ(requests.back().ownership.generation, 0U);
  EXPECT_THAT(responses, IsEmpty());
}

TEST_F(ClientCoreTest, ReissuesExpiredMutationOnlyIfSentOnce) {
  warm_cache(kOwner);
  submit_create("/a");
  send_reply(requests[0], {.status = ReplyStatus::kExpired, .logical_time_ms = 900'000});
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_EQ(requests[1].message.logical_time_ms, 900'000U);
  EXPECT_EQ(requests[1].message.id.attempt, 0U);
  EXPECT_GT(requests[1].message.id.request, requests[0].message.id.request);

  advance_time(kSecond);
  send_reply(requests.back(), {.status = ReplyStatus::kExpired});
  EXPECT_THAT(responses, ElementsAre(has_error(kOutcomeUnknown)));
}

TEST_F(ClientCoreTest, TimesOutWithoutRetryStorm) {
  warm_cache(kOwner);
  submit_create("/a");
  advance_time(119 * kSecond);
  EXPECT_THAT(responses, IsEmpty());
  advance_time(kSecond);
  EXPECT_THAT(responses, ElementsAre(has_error(kOutcomeUnknown)));
  EXPECT_LT(requests.size(), 40U);
}

TEST_F(ClientCoreTest, TimeoutExcludesTheTimeInWhichNoTimerRan) {
  warm_cache(kOwner);
  submit_create("/a");
  submit_create("/b");
  now_ns += 600 * kSecond;
  advance_time(100 * kSecond);
  EXPECT_THAT(responses, IsEmpty());
  send_reply(requests.back());
  EXPECT_THAT(responses, ElementsAre(has_error(0)));
  advance_time(20 * kSecond);
  EXPECT_THAT(responses, ElementsAre(has_error(0), has_error(kOutcomeUnknown)));
}

TEST_F(ClientCoreTest, AbandonedMutationRetiresRequestStream) {
  warm_cache(kOwner);
  submit_create("/a");
  core.abandon_requests();
  advance_time(0);
  EXPECT_THAT(responses, ElementsAre(has_error(kOutcomeUnknown)));
  submit_create("/a");
  EXPECT_NE(requests[1].message.id.request.client, requests[0].message.id.request.client);
}

TEST_F(ClientCoreTest, QueuesRequestsBeyondRequestStreamLimit) {
  warm_cache(kOwner);
  for (size_t index = 0; index < RequestTracker::kMaxRequestStreamCount; ++index)
    submit_create("/a");
  submit_create("/queued");
  EXPECT_EQ(requests.size(), RequestTracker::kMaxRequestStreamCount);
  send_reply(requests[5]);
  EXPECT_EQ(requests.back().message.request.location.path, "/queued");
}

TEST_F(ClientCoreTest, RefusesOversizedInputInLaterTurn) {
  warm_cache(kOwner);
  submit_create(std::string(kMaxPathSize, 'a'));
  submit_request({.operation = Operation::kSymlink, .value = std::string(kMaxPathSize, 'a')});
  submit_request({.operation = Operation::kGetXattr, .name = std::string(kMaxNameSize + 1, 'a')});
  submit_request({.operation = Operation::kSetXattr, .value = std::string(kMaxXattrSize + 1, 'a')});
  submit_request({.credentials = {.groups = std::vector<uint32_t>(kMaxGroupCount + 1)}});
  submit_request({.location = {std::string(kMaxClientMessageSize, 'a'), ""}});
  EXPECT_THAT(responses, IsEmpty());
  advance_time(0);
  EXPECT_THAT(responses,
              ElementsAre(has_error(ENAMETOOLONG), has_error(ENAMETOOLONG), has_error(ERANGE),
                          has_error(E2BIG), has_error(EINVAL), has_error(EINVAL)));
  EXPECT_THAT(requests, IsEmpty());
}

TEST_F(ClientCoreTest, CompletesRemoteAttributesAndKeepsStaleEntries) {
  warm_cache(kOwner);
  submit_request(
      {.operation = Operation::kReaddir, .location = {{}, "/"}, .flags = kWithAttributes});
  const Handle handle = encode_handle({9, make_entry_key("", "x")});
  send_reply(requests[0], {},
             {.entries = {{.name = "local", .attributes = Attributes{}},
                          {.name = "removed", .handle = handle},
                          {.name = "remote", .handle = handle}},
              .next_cookie = 77});
  ASSERT_THAT(requests, SizeIs(3));
  EXPECT_EQ(requests[1].message.request.location.base, handle);
  send_reply(requests[2], {}, {.attributes = {.size = 42}});
  send_reply(requests[1], {}, {.error = ESTALE});
  ASSERT_THAT(responses, SizeIs(1));
  EXPECT_EQ(responses[0].next_cookie, 77U);
  EXPECT_THAT(responses[0].entries,
              ElementsAre(Field(&DirectoryEntry::name, "local"),
                          Field(&DirectoryEntry::attributes, std::nullopt),
                          Field(&DirectoryEntry::attributes, Attributes{.size = 42})));
}

TEST_F(ClientCoreTest, ResubscribesWhenMapSourceDisconnects) {
  publish_map(0);
  advance_time(60 * kSecond);
  EXPECT_THAT(subscriptions, ElementsAre(make_server_node(0)));
  for (ServerId server = 0; server < 3; ++server) disconnect_server(server);
  EXPECT_EQ(subscriptions.back(), make_controller_node(0));
  advance_time(150 * kMillisecond);  // The controller is silent.
  EXPECT_EQ(subscriptions.back(), make_server_node(3));
}

TEST_F(ClientCoreTest, AddsMapSourceWhenRequestStalls) {
  warm_cache({0, 1});
  submit_create("/a");
  advance_time(150 * kMillisecond);
  EXPECT_THAT(subscriptions, ElementsAre(make_server_node(0), make_server_node(1)));
}

TEST_F(ClientCoreTest, IgnoresOlderClusterMap) {
  warm_cache(kOwner);
  const ClusterMap older_map = map;
  replace_primary(2, 3);
  deliver_message(1, MessageType::kClusterMap, older_map);
  EXPECT_EQ(core.get_cluster_map().shards[2].primary, 3U);
}

TEST_F(ClientCoreTest, AppliesMapUpdatesAndSubscribesAgainAfterAGap) {
  publish_map();
  const MapUpdate failover{
      .base_version = 1, .version = 2, .shards = {{2, {.epoch = 2, .primary = 3}}}};
  deliver_message(0, MessageType::kClusterMapUpdate, failover);
  deliver_message(1, MessageType::kClusterMapUpdate, failover);
  EXPECT_EQ(core.get_cluster_map().shards[2].primary, 3U);
  EXPECT_EQ(core.get_cluster_map().shards[1].primary, 1U);

  subscriptions.clear();
  deliver_message(1, MessageType::kClusterMapUpdate, MapUpdate{.base_version = 3, .version = 4});
  EXPECT_EQ(core.get_cluster_map().version, 2U);
  EXPECT_THAT(subscriptions, ElementsAre(make_server_node(1)));
}

TEST_F(ClientCoreTest, AdminTimeoutExcludesTheTimeInWhichNoTimerRan) {
  publish_map();
  std::vector<AdminReply> replies;
  core.submit_admin_request(2, GetShardStatus{},
                            [&](AdminReply reply) { replies.push_back(std::move(reply)); });
  now_ns += 600 * kSecond;
  advance_time(100 * kSecond);
  EXPECT_THAT(replies, IsEmpty());
  advance_time(20 * kSecond);
  EXPECT_THAT(replies, SizeIs(1));
}

TEST_F(ClientCoreTest, AdminRequestFollowsFailover) {
  publish_map();
  std::vector<AdminReply> replies;
  core.submit_admin_request(2, GetShardStatus{},
                            [&](AdminReply reply) { replies.push_back(std::move(reply)); });
  Decoder decoder(admin_messages.at(0).payload);
  EXPECT_EQ(decoder.read<ShardId>(), 2U);
  const auto call_id = decoder.read<uint64_t>();
  deliver_message(2, MessageType::kAdminReply, call_id, AdminReply(AdminError{true, "deposed"}));
  replace_primary(2, 3);
  EXPECT_EQ(admin_messages.back().destination, make_server_node(3));
  for (int copy = 0; copy < 2; ++copy) {
    deliver_message(3, MessageType::kAdminReply, call_id, AdminReply(ShardStatus{.epoch = 2}));
  }
  ASSERT_THAT(replies, SizeIs(1));
  EXPECT_EQ(std::get<ShardStatus>(replies[0]).epoch, 2U);
}

TEST_F(ClientCoreTest, SkipsOnlyOptionalMessagesAndRetriesAfterUnknownStatus) {
  warm_cache({1, 1});
  core.handle_message({}, encode(100, std::string("hint")));
  EXPECT_THROW(core.handle_message({}, encode(63)), DecodeError);
  submit_create("/file");
  send_reply(requests.back(), {.status = ReplyStatus{63}});
  advance_time(100 * kMillisecond);
  send_reply(requests.at(1));
  EXPECT_THAT(responses, SizeIs(1));
}

TEST_F(ClientCoreTest, ServerStatusFailsOnDisconnectOrTimeout) {
  map.servers[2].is_up = false;  // A server that is up is asked again, through a relay.
  publish_map();
  std::vector<ServerId> failed_servers;
  for (const ServerId server : {1, 2}) {
    core.fetch_server_status(server, kSecond, [&, server](const auto& status) {
      if (!status) failed_servers.push_back(server);
    });
  }
  disconnect_server(2);
  EXPECT_THAT(failed_servers, ElementsAre(2));
  advance_time(kSecond);
  EXPECT_THAT(failed_servers, ElementsAre(2, 1));
}

TEST_F(ClientCoreTest, ServerStatusOfDisconnectedServerThatIsUpIsRepeatedUntilTimeout) {
  publish_map();
  int failure_count = 0;
  core.fetch_server_status(2, kSecond, [&](const auto& status) { failure_count += !status; });
  disconnect_server(2);
  admin_messages.clear();
  advance_time(kSecond - 1);
  EXPECT_THAT(admin_messages, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(failure_count, 0);
  advance_time(1);
  EXPECT_EQ(failure_count, 1);
}

}  // namespace
}  // namespace canopy
