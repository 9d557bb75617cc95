// A message that contradicts a primary's state stops that server, unless it has been deposed.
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

TEST_F(StateConflictTest, CurrentPrimaryAborts) {
  EXPECT_DEATH((send_stray_unlock(), run_for(kSecond)), "from a transaction that does not hold it");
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
