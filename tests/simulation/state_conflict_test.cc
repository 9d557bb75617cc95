// A message that contradicts a primary's state stops its shard, unless it has been deposed.
#include "client/admin/cluster_health.h"
#include "client/admin/repair.h"
#include "client/admin/server_lifecycle.h"
#include "simulation/scripted_fixture.h"
#include "transaction/owned_records.h"

namespace canopy::simulation {
namespace {

struct StateConflictTest : ScriptedTest {
  // Makes server kShardB send kShardA the redo of a transaction that holds no lock.
  void send_stray_unlock() {
    const std::string key = make_entry_key(placement, "f");
    const std::string body = encode(Unlock{.write = RecordWrite{}});
    const std::string message =
        encode(MessageType::kShardMessages, kShardA, PeerHeader{kShardB}, KeyedMessage::kType,
               KeyedMessage{KeyedType::kUnlock, 0, 0, key, body});
    SimulatedHost& host = get_host(make_server_node(kShardB));
    host.post_task(0, [&host, message] {
      host.get_network().send(make_server_node(kShardA), TrafficClass::kShard, message);
    });
    wait_for_trace_point("server.conflict");
  }

  const std::string placement = fetch_placement("/a");
};

TEST_F(StateConflictTest, CurrentPrimaryStopsItsShardUntilSalvage) {
  require_success(make_create("/a/f"));
  send_stray_unlock();
  BlockingClient client = add_client().make_blocking_client();
  const Future<Response> stat = start_request(make_stat("/a/f"));
  for (const bool is_failed_over : {false, true}) {
    if (is_failed_over) crash_server(kShardA);
    run_for(3 * kSecond);
    ASSERT_FALSE(stat->has_value());
    const HealthFinding finding =
        assess_health(get_cluster_map(), client.fetch_server_statuses(kSecond)).at(0);
    EXPECT_EQ(finding.severity, Health::kUnavailable);
    EXPECT_THAT(finding.cause, testing::HasSubstr("from a transaction that does not hold it"));
    EXPECT_THAT(finding.cause, testing::HasSubstr("run `canopy shard salvage`"));
  }
  restart_server(kShardA);
  run_for(3 * kSecond);
  EXPECT_THAT([&] { repair_cluster(client); }, testing::ThrowsMessage<std::runtime_error>(
                                                   testing::HasSubstr("canopy shard salvage")));
  call_controller(client, SalvageShards{{}, true});
  EXPECT_THAT(repair_cluster(client), IsEmpty());
  EXPECT_EQ(wait_for_error(stat), 0);
}

TEST_F(StateConflictTest, PrimaryThatLosesItsMajorityKeepsRunning) {
  require_success(make_create("/a/f"));
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return message.traffic_class == TrafficClass::kReplication &&
           message.sender == make_server_node(kShardA);
  });
  send_stray_unlock();
  run_for(2 * kSecond);
  release_messages();
  EXPECT_THAT(list_directory("/a"), ElementsAre("f"));
}

}  // namespace
}  // namespace canopy::simulation
